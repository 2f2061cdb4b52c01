# The festival against the floor

## Declared beforehand

The changeover runs at 30 ms and the bad night at 20 ms, three times each on `9bf917a0` and on the new build, alternating with the floor.
Taken cores and edits run once, at 30 ms. Seeds are fresh, nothing is run again, and every run is reported.
