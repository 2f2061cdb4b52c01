# Splitting `Link` and `Election`

## The problem

`Link` had 905 lines and 41 members, and `Election` 792 and 43. Any method could change any member, and `Election` asked in eleven places whether the election was a stock one.

## The split

| Was in | Now | Job |
|---|---|---|
| `Link` | `ExchangeClassifier` | learns the stamps' noise, and sorts exchanges by round trip |
| | `LinkEstimator` | fits the line, and counts the asymmetry that may have got into it |
| | `AsymmetryWatch` | bounds a steady delay's passage from one direction to the other |
| | `LinkErrorBudget` | adds up what crosses the link. It has no state |
| `Election` | `election_state.hpp` | four states, five events and their table. An impossible event is an assertion |
| | `QuorumPolicy`, `StockPolicy` | every rule in which the two elections differ, with the state that only a stock one needs |
| | `GrandmasterHealth`, `TakeoverOrder` | two timers' worth of state that nothing else touches |

The table holds no guards: `Election::decide` still chooses the event, since each guard reads several estimates.

## How it was checked

180 nights of the swarm were run on `c984229` and on the split, and every node's evidence file was compared. All were the same, byte for byte.
They were 30 fresh seeds in each of five modes (`--unseen-delays --asymmetry`, `--harsh`, `--voters --sick-leaders` with and without `--stock`, and `--edits --venues`), and 30 nights that are known to fail.
The split gains no speed, and none was sought.
