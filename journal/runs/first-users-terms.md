# Terabytes on the first user's terms

Each question was written before its run.

| Run | Question | We predict | Stop it if |
|---|---|---|---|
| One machine | Do the scripts work, with routers that shape the link, and one notary whose disk is a third of the others'? | | |
| Ten machines | Can a virtual machine route 1 Gbit/s through one queue? One machine cannot show what its tunnels cost. | Yes, with packets of 9 kB | |
| 2 TB | Does the simulator's time hold with 1,000 workers, behind a link that is shaped outside the program? Do the promises hold when trusted machines fail at the peak? | 3,200 s, and 350 core-hours | Nothing is saved, committed or proven for five minutes |
| 20 TB | Does one build run the brief's job with liars, churn and a killed leader, and with no help? | 1,500 s, and 450 core-hours | The same. It starts only if 2 TB held. |
