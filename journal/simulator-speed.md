# The simulator's own time

A tenth of `tidewater-1g` is 29 hours of simulated time in steps of half a second, and the scheduler reviewed the whole grid at each of them.
That was 94% of a run. The first user's profiles now review every 12.5 s, the window over which rates are measured. Events are still
answered within a step. `--resolution 500 0 400` gives the `profile` example the real leader's pace.
