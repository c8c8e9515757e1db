# Twenty addresses could delay every client's new connections

- **Found by** reading the documents' limits.
- **How it showed:** At 100 handshakes a second each, twenty addresses use up a port's 2,000, and a token is seen only after the handshake.
- **Cause:** One total served all addresses, whatever each had taken.
- **Fix:** When the total is spent there is a reserve of the same size, of which an address gets 32 at once and then 4 a second. It takes 500 addresses to keep that empty, near the 768 that fill the port.
- **Test:** `hundreds_of_addresses_delay_no_handshake_of_another`.
- **Cost:** A flood can cause 4,000 handshakes a second at a port, and not 2,000.
