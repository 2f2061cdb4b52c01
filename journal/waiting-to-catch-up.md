# A new leader waits for those who could know better

## The problem

A controller cannot tell whether its store is old. A copy from earlier in the same life of a leader is never even proved old:
each receiver's table is merely ahead of its mirror, as after any crash. So a restart, a takeover and a store that was put back look alike
until the last receiver has been heard. The leader guessed that nothing was lost, in order not to wait. Four known bugs and five new finds came from that:

| The guess | What it cost |
|---|---|
| A request with no ticket, which no receipt in reach knows, is new | A late recall ran at a rack that had joined the scene since |
| Keepers that stay away have nothing to say | A refused patch played |
| Most keepers have the last apply | The show forked, if one keeper's disk had gone back too |
| The boxes in reach have the present names | Routes were `acknowledged` under old names |
| A retry belongs at the end of the queue | Two racks played different scenes for good, after two acknowledged recalls |
| An unheard rack has what its mirror has | Lists lacked a route, and a scene was 404. An edit ran beside a lock that would have refused it |
| A route with no symptom yet is whole | `protected`, for 0.6 s, with red dead. The alarm took over 3 s |

## What was built

- **Possible repeats wait** (`Requests::who_must_be_heard`) for every receiver and most keepers. That made it needless to pass old receipts on to racks
  that join a scene or take a name, which was bounded at 32 and so had never closed the hole.
- **A retry that would undo a later request is superseded** (`late_retry.cpp`) as it is about to be sent. A receiver that has both receipts knows their order.
- **A leader's first apply waits for every keeper.**
- **`may_have_more` means "not heard by this leader".** Lists, scenes and the verdict all follow from that one test.
- **The monitor notes the counters while it listens,** and says `unknown` until each route has been measured.

## Options

| Question | Option | Result |
|---|---|---|
| Tests that send no ticket | The fixture puts the present ticket into every request | Over 80 of 531 failed, since each retry was then stale, and one looped for ever |
| | The fixture adds it to an id's first try only | 23 failed, each by a later try or a list. Chosen |
| A request with no id | A special value of the ticket | It would have reached the evidence as a real ticket. A flag was plainer |
| Which mutes are exempt | All that `is_of_mutes` | That includes an unmute, whose late copy is the wrong sound. A request must mute something |
| An emergency | Exempt, as before | It may be a repeat like any other. Under a new id it starts at once |
| A retry with a stale ticket, beside an unheard rack | Always wait | After a plain restart with one dead rack, a script that sends its last ticket would be stuck |
| | Wait if the store has gone back, or this leader has queued something for that rack | Only then can the order differ between racks. Chosen |
| Where a late retry is judged | At the receiver | It has the exact table, but an earlier build drops an operation with a field that it does not know |
| | When the retry arrives | The rack that lacks it may be unheard, and the retry would be `unavailable` where it had been `pending` |
| | When its entry is cleared for sending | Chosen. The entry keeps the time of the first try, so a new leader judges it too |
| Order by time alone | | Wrong after show time has gone back. Time decides only where no receiver has both requests |
| A late retry of settings | Send it without the outputs that were set since | The right state, but the rack acknowledged a request of which it had run a part. The checker broke about 1.5% of mixed nights for that |
| | Supersede it there, if it would change a value that was set since | Chosen. A mute is not stopped by a later mute |
| Names in doubt | Until the sender or the keepers are heard, as for an edit | A route that arrives has its sender on, which may have missed the rename too. So only keepers count |
| A known scene while a rack is unheard | 503 | `scene show` would fail all night beside one dead rack. It is given, with `unheard`, unless the store is known to be old |

## What is left

- A receipt does not name its scene. So a late retry of a recall or a save is `superseded` behind the save of any scene.
- A store that is an earlier copy from the same life is not proved old. An edit of several racks then starts beside an unheard one, and ends `superseded` if that has a lock.
- A late retry is not compared with applies, which leave no receipt at a rack.
- A change of keys does not wait for every keeper, since a stolen key must be retired while one is dead.
