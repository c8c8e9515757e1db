# A claim of billions of cores overflowed in the simulator

- **Found by:** the search for stalls.
- **How it showed:** a search for stalls panicked in the scheduler, when most accounts claimed 2.6 billion cores.
- **Cause:** their median was doubled in 32 bits. A real gateway caps the claim first, so only the simulator could show it.
- **Fix:** the product saturates.
- **Test:** `no_claim_of_cores_overflows_their_limit`.
