# What a recall and a start cost

A recall raised the control threads of the installed Stenholt from 1.5 cores to 9 for 400 ms. Booting took 27 cores for 1.2 s.
