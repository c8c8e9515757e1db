# Where the time goes

**Question for the second cluster.** With grouped reads, packed witnesses, copies of the input and paced reducers, where does the time go on a real 1 Gbit/s? Packed witnesses begin at tens of Gbases, which one machine's fleet cannot shuffle in time.
