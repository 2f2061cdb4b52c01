# A request replaces only what it saw

## The problem

Four known issues had one shape: a node had to say which of two requests came first, lacked the fact, and took it from show time or from nothing.

| Seen | The guess |
|---|---|
| Night 582000860: an apply overwrote a patch made 3.5 s later | With no show time, an apply counted every edit at an unheard rack as earlier |
| An edit replaced a recall that fired after it | A new leader dated an inherited edit by its own start |
| An apply that waited for its keepers overwrote a later backup source | A rack keeps no author for a backup source |
| An armed edit with `if_version` overwrote a later patch | The condition was tested only as it was armed |

## What was chosen

- **An open apply replaces only the requests in its `earlier` list.** `earlier_until` is no longer read. The field stays in the schema, because a stored operation with an unknown field is refused.
- **It then says `superseded`.** The leader used to look only at the routes that the file adds. A route that the file dropped could play on, or keep its old delay, under `acknowledged`.
  That was right while only later edits could stay, and wrong once an earlier one could. So each part now lists what it drops and what it delays.
- **An edit waits while the leader lacks show time and the rack has an armed change.** It would have waited in the mailbox anyway, so no sound is later for it. Mutes do not wait.
- **A backup source waits for an apply that changes one at that rack,** whether or not the apply adds a route there.
- **`if_version` with a time is refused.** The racks of one request cannot agree on the condition at the sample, since a cue fires with no controller.

## What was tried, or rejected

| Option | Result |
|---|---|
| Drop the rule by time for applies that have ended too | Night 771000001 loses an acknowledged apply. Such an apply has no list left, so its time is all that there is |
| Let the crew's backup source always win at the rack | Nights 771000148 and 771000174 fail |
| Ask only the last open apply of an output what it saw | Our first version. In night 61240097 a frozen rack took nine versions at once. The first apply had seen the crew's edit and the last had not, so the edit wrongly stayed. What any of them saw is earlier than all that follow |
| Call an apply `superseded` whenever an unseen request set any of its outputs | Less code, but a later patch of an output that the file only clears would change the outcome too. Not built |
| Have the rack record where it gave way | Exact, but it changes the table's format, and the next version would overwrite the record. Not built |

## What it costs

After a lost store, an apply at a rack that was not heard can end `superseded` because of an earlier edit, and that output must be patched again.
One case is left, in [the limits](../docs/design/routes.md#limits): the store has lost the armed change too, and two leaders in turn hold the edit without the time.
