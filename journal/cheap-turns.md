# Cheaper turns for the installed plant

A first lane lists the memory of its next turn, and asks for all of it as it wakes. Its switches wake the standby, which no longer has a timer.
With 108 devices at 10 ms, side by side, the plant took 3.11 cores against 4.09.
