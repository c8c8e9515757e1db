# Where the time goes

**Question for the cluster.** The first user's job has only been simulated, and our real benchmark has a twentieth of her link. Where does the time go on a real 1 Gbit/s, with parts of full size and over a thousand workers? One machine cannot hold that job's 1 TB of intermediates.
