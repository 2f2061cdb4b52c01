# Splitting the control plane's three largest classes

**The problem.** `Receivers` had 49 members, `Controller` 39 and `RouteClient` 38. Each did several jobs, and any method could
touch any flag. Decisions elsewhere went by the words of an English message, and the library linked the whole controller.

## The classes

| Was | Now also | Which owns |
|---|---|---|
| `Receivers` (mirrors, hearing, saving) | `ServedVersion` | the leader's version of the show, and the operation that brings it |
| | `Freshness` | who is unheard, whether the store is old, and whether another leader may have worked |
| | `LinkRoom` | admission, and the limits on catching up |
| | `MailboxGate` | when an entry may be sent |
| | `Dispatcher` | the agenda, the outbox and pacing |
| `Controller` (the API's answers) | `ControllerShow`, `LeaderRole` | the show and its members; the store, rivals and terms |
| | `DatagramRouter`, `Beacons`, `NodeStatuses` | what comes in; signs of life; the latest reports |
| `RouteClient` (messages, the turn) | `OpInbox`, `OpRunner` | the leader's operations, and running them |
| | `StartUp`, `TablePlayer` | when the table may play, and playing it |
| | `TableChanges`, `TableSaver` | stamps, evidence and unsaved receipts; the disk |

Spreading one class over several files was rejected, since the state stays shared. So was forwarding every old method, which keeps
the old interface. The unsaved receipts went to `TableChanges` and not to the saver, because the two would else call each other.

**The check.** The builds before and after ran 36 `swarm --mixed` nights (from 910000001), 8 with `--two-stores` (from 920000001) and
the club's changeover in the sim. Every file of evidence was the same, except for the host's own time and memory in the manifest and the report.

## Codes in place of words

A reply has a `Wait`, which is never stored, and the API gives a `code` beside the text. Some text is still read:

| Where | Why |
|---|---|
| `UnknownName`, `kRefusedBefore`, `kRemoved` | Receipts and the log store only the reason, so a code would change what is stored. Each is one constant or format, shared by its writer and its reader |
| `read_older_line` | An earlier build stored only the line for people |
| The sim's crew, in `box_round.cpp` | It follows the advice as a person would, which tests the advice |
| The console's `boxesAwaited` | It offers to call off the boxes that a reason names. About ten waits would need a list of names as well |
