# A scene was listed without a receiver that was away

**Seen.** After the store was lost, `GET /scenes/NAME` answered 200 with fewer routes than had been saved.

**Cause.** A scene is put together from the shares in the receivers' tables, and one receiver had not been heard.

**Fix.** The answer is 503, and names that receiver, while the store may have lost its table and no save of the scene waits for it.
`unconfirmed=true` gives what the store has.

**Test.** `Scenes.OneThatMayLackTheShareOfARackThatIsAwaySaysSo`.

**Cost.** That wait. The list of all scenes still counts only the receivers that the store knows of.
