# Every change that users could see between 0.1.0 and 0.2.0

The changelog grew by a line for each fix, to 12,000 words, and a crew could no longer find the features in it. It now has only features and upgrade steps. These are its other lines as they stood, newest first in each part, so a later one may overrule an earlier.

## Patching and the show

- Edits are [acknowledged sooner](../docs/lab/benchmarks.md#edits), and cost a receiver one sync. At latencies over 16 ms, some used to wait for seconds.
- An edit of the show, a restore or a large scene no longer holds up a mute.
- Saving a scene for thousands of receivers no longer holds up other edits.
- An apply that changes the sender or format of a route's unselected source now waits until the selected one arrives on both networks. One that changes a route's backup source waits for that rack, whatever is pending there.
- A retry that was told `superseded` after a lost store is no longer told `refused` after another.
- A retry keeps its outcome at a rack that another controller has since removed from the show, if that rack is still running.
- A channel that one apply removes and a later one adds again no longer comes back at a rack that was away for both, and whose route the store had lost.
- An armed backup source no longer takes a channel that one apply removed and a later one added again.
- A big NMOS salvo no longer gets other clients' requests answered 503.
- A large plant starts sooner, and a slow start no longer slows itself. Devices with gaps load the controller and their disks less, and an apply takes little longer for many scenes.
- An NMOS activation no longer takes its channels from an old store. Until a new leader has heard the receiver, an immediate one is 503 and a scheduled one waits.
- An unmute no longer lets through the end of a backup source that took over just before an armed revert.
- An old store no longer runs a queued edit that the keepers know as refused, nor gives a request another outcome than a second store did. After the store has gone back, such an answer waits for most keepers.
- A channel that an apply removed no longer comes back at a rack that takes that apply and a later one together.
- A restore mutes the outputs of a stream that it changes, then applies its show, and then patches. One that stops names its `step` and lists what is `muted`. It lifts no mute that was given after it began.
- A restore is `superseded` if somebody changes the show between its apply and its patch. It used to put the saved levels on the other show, and say `acknowledged`.
- A restore that is run again heeds `--switched-off` for a rack that the first removed. A preview lists a change of mute in a row of its own.
- An import gives an output the delay of its row, though somebody set another while its labels were being saved.
- A new leader runs nothing that may be a repeat until it has heard all who could remember it, and names them meanwhile. Its first apply waits for every keeper.
- A retry after a lost store is `superseded` at a rack where it would undo a later request. It used to leave racks on different scenes.
- Lists and scenes name every receiver that this leader has not heard. Routes are `unconfirmed` until it has heard most keepers.
- After a lost store, an edit of several racks waits for one that may have a lock on its outputs.
- A controller that has just started does not say `protected` before it has measured each route, and raises a `loss` alarm sooner.
- The SDP of another plant that began from the same show file is refused. It used to play this plant's stream of that name.
- A recall's reply names the locked outputs that it left out.
- A narrower NMOS stream ends all that its receiver had patched, also beyond a patch of the crew's, and never a route of the crew's.
- The export and a backup have the route that plays on under a swap that was overtaken in part. `backup` works while a rack that is off has yet to lose a route.
- An apply refuses every change of a device's `grandmaster`, which lost its labels and alarms. A reset keeps the labels.
- An apply that gives a device a latency of its own is refused unless that device is heard, or named with `--switched-off`. One that missed it used to follow a change of the show's latency, unmarked.
- `show keep` no longer takes the kept side's racks through the other side's latency. The other side changes at once.
- An apply replaces only the edits that its store knew of. If it leaves another, such as one at a rack that was not heard after a lost store, it ends `superseded`.
- A backup source is `unavailable` while an apply that changes one at that rack waits for its keepers. So is an edit of a rack with an armed change, but for a mute, or an apply that changes its routes, while the controller lacks show time.
- A recall or a `together` patch that is about to switch no longer undoes a later apply's backup source, delay or new outputs, nor a later backup source or setting.
- While an apply waits for its keepers, the racks that it patches take settings, and patches of their other outputs.
- An apply replaces an armed change whose time has passed, also at a rack that has no show time.
- After a lost or second store, a retry keeps one outcome, and waits up to 1.2 s for the keepers to say whether it was refused.
- The API answers `pending` only once the store has the request, or says after 300 ms that it has not. So `wait_ms=0` waits for one commit.
- A rack that was off for a swap no longer starts on a source that the others have left, if a controller reaches it first.
- With no leader, a mute reaches a rack that missed its removal. A controller that starts without a quorum reads the show from a surviving member of etcd, and so mutes spares.
- A sheet that repeats a device's delay no longer keeps its next `delay` from the crew's routes. Outputs that an earlier import pinned follow again after a recall or a restore.
- A sheet or backup holds the route that plays on under a pending patch, and a preview lists the end of either.
- A restore brings a removed device back on its last spare. If it changes a stream, it sends its outputs' mutes and lower gains with that edit.
- An apply is refused if a new stream takes the name or group of a foreign stream that a scene or a crew's route still has. That had spoiled every later backup, and those can now be restored.
- `show reset` keeps the settings of renamed and returned racks, and moves no card input.
- A standby that is removed and added again is heard. If one is already "lost" in that way, remove it and add it once more.
- A narrower NMOS stream ends the rest of the last one after an apply too.
- A mute no longer waits for a list of scenes, or for a restore's backup sources.
- A scene whose backup source does not fit is refused whole. It had been saved at the other receivers.
- A controller that has just restarted no longer takes a patch of a stream that its pending apply removes. That route was then lost.
- An apply that a controller learns of late no longer removes routes that were acknowledged meanwhile. It is `superseded`, or shows as a fork.
- A pending apply, sheet or restore for a plant that is off outlives a restart of the controller.
- After a lost store, a retry keeps the outcome that the keepers hold, and is `superseded` rather than `refused` if its first try may have run.
- A forced apply that another store has refused no longer reaches the plant.
- `corvane lead`, and `POST /api/v1/controller/lead`, have a controller with a store of its own take over. Until then it says that it waits, and sends mutes. Scenarios have `lead` and `separate_stores`.
- A controller that was cut off while a standby with its own store took over no longer undoes that standby's changes, or takes its apply for a fork.
- `show keep` keeps the mutes and gains that the other side gave a rack.
- A rack that is started with another show's file no longer hides a fork.
- An apply no longer waits for the changes of latency that follow it.
- A controller with an empty store and another show's file no longer takes over boxes that have no file, and raises `other-show`.
- A recall is no longer refused while the leader of another store may be running it.
- `corvane log` lists a superseded restore, and what an apply waits for now. A removed rack that may be playing on raises `node-lost`.
- A mute that was given with no leader is lifted only by a later unmute, at any controller. It covers added outputs, and its retry reaches a rack that has restarted.
- An unchanged sheet leaves a stereo route whole, even with one side locked.
- A restore leaves a later spare its own `red_address` and `blue_address`.
- A restore also stays `pending` for a rack that an earlier restore or apply removed, while that may play on.
- A rack that starts with the controller no longer plays each scene that it missed, once both are upgraded.
- A label, or the founding of the show, no longer keeps a starting rack silent while scenes are waiting.
- A file's new route no longer has the delay of a route that an earlier file dropped.
- An apply asks before it removes the backup of a route that plays on under a swap. One that removes a backup waits for the route's first source.
- An apply that reuses a name still waits for an unreachable rack after a later apply has removed it.
- An output that is removed and added again has no old level, and sounds no muted tail.
- An operator's mute acts while no controller leads, as when etcd has no quorum. The answer is still 503, and says that it is not saved.
- An apply with `--switched-off` is `pending` until one box has saved it, and makes no fork if it turns out that no box has it and the store was old.
- A retry is no longer `refused` for a removed rack that may have run it. It has that rack's outcome, or ends `superseded` and says so. Scripts should keep a request's ticket until a 503.
- A script's late recall, save or deletion no longer runs at a rack that has since joined the scene, nor its late patch at a rack that has come to match its name or pattern.
- A half-done restore or sheet is finished after a restart too. If that would undo later work, or its edit of the show was lost, it ends `superseded`.
- A restore is `pending` while a rack that it removes may play on.
- After a restore, a file's `was` lines mean what they did at the backup. A backup records which labels are the crew's.
- Another rack's full disk no longer holds up a sheet or a restore. A backup from a full store names that cause.
- A sheet or restore that is sent again under its `--id` lists no change that it will not make. A backup or export to standard output has nothing added.
- `/api/v1/show` is 503 while an empty store has heard no box.
- Boxes with no file no longer outvote those that have another show's file than the controller.
- The export of a fork has the routes that its receivers play.
- A leader doubts a rack that another controller may be leading. Two leaders that share no network raise the `store` alarm. Pending requests say what the show needs from the crew.
- A sender's spare is refused unless it has the node's `red_address` and `blue_address`.
- A restore brings back card inputs, spares on blank boxes, the file's own routes and labels, chosen groups, and scenes whose names are not UTF-8. The crew's unchanged file is no change afterwards.
- A good backup is no longer refused for its votes, ids, groups, boxes or number of edits.
- A restore keeps WAV files whose folder has moved, and `--extract-show` names them as the show file did.
- `backup` reads its file back and tries it first. With `--unconfirmed` it names what was not heard. Backups stay in format 1, with a new key, `as_written`.
- `stream remove` also takes the stream away as the backup source of a foreign route.
- A controller that is cut off from most keepers marks its lists as `unheard`, and gives no export or backup unless asked for an unconfirmed one.
- A half-done restore or sheet has one outcome, and the controller finishes it if its client has gone. A restore that would change an armed scene changes nothing.
- The console, and a command that asks first, refuse a restore or an import whose preview has gone stale (`digest`, `if_changes`).
- `route export FILE` leaves the earlier file whole on a full disk.
- A sheet with ambiguous thousands, a unit outside its heading, or ditto marks between tabs is refused with its row.
- `record`, `playback`, `label`, `stream add`, `stream remove` and `route import` take `--switched-off`.
- An unchanged sheet no longer swaps two foreign streams of one name.
- `backup` and exports wait until the controller has heard every receiver and most keepers, since its store may be an old one.
- An edit of a whole route waits for an earlier change that narrows it. An apply or an armed edit is not acknowledged before the outputs follow it, and no armed change is listed early.
- An acknowledged patch is no longer `pending` again for a moment after a start.
- An apply changes only the source, delay or backup that the file changes for each output. A wider stream, or a route's new delay, no longer undoes the crew's edits.
- A device's new `delay` reaches the crew's routes that name none.
- Removing a stream no longer loses an armed swap or delay that had just switched away from it.
- A narrower backup source stays on the outputs that it still has channels for, in scenes and armed recalls too.
- An add with a `backup` backs up all its outputs, whatever their delays.
- An output that is on its backup plays on while a swap or a new backup is pending.
- A request that was pending or armed for thousands of changes no longer runs twice, or after its withdrawal.
- A spare that an empty or old store placed no longer wipes the kept store's routes, mutes and scenes.
- A rack with an empty or old disk gets its routes and mutes even while the store is full.
- A mute that its controller never saved lasts until an unmute, and is listed. It used to lapse after 3 s.
- A command with `--id` sends tickets, so no late copy of it can run. Scripts can do the same with `?may_have_ended=true`.
- An apply no longer undoes a label when a file that once agreed with it is applied again, nor deletes the labels of `stream add --label`.
- `show keep` leaves every route that the kept side can play, and patches the kept file's routes only on silent outputs.
- `show keep` completes waiting mutes, other settings and withdrawals. It is no longer refused because only the losing side placed a spare.
- `show keep` and `show reset` export what they really give up, also with `--side SPARE` or on a controller that is still catching up. A reset exports forks too. The API gains `sides`, `sides_digest` and `if_sides`.
- `show reset` keeps outputs' mutes, gains, polarity, locks and alarms. To clear them, use `corvane output`. With new `groups` it keeps spares and labels too.
- An apply or a reset with `if_version: 0` is refused while another version runs. Leave the key out for no condition.
- NMOS: switching a receiver off and on keeps its backup source, an activation keeps a foreign route's name and backup, `/active` names the backup after a failover, and a one-section SDP with `a=mid:blue` or `blue-only` is heard on blue.
- A mute gets through: an operator's passes the requests that wait, and no mute is refused for a full mailbox, for labels beside a dead box, or for connections held by other clients.
- A request whose edits cover over 100,000 outputs, beyond 16 times those of its receivers, is refused.
- Requests pending for one receiver are limited to about 32 MiB, and for all to 2 GiB. A controller that is opening a very full store is no longer killed by its watchdog.
- A viewer's exports no longer have applies, imports and restores turned away.
- A large restore is read in parts, with other requests between.
- Requests end while etcd takes up to several seconds over each write.
- OSC: only commands are answered, only by the leader, and to the program that sent them. Addresses outside `/corvane/` get no reply.
- NMOS: a store that proves old drops its activations.
- No scene is named as active after a restore, a reset, or from a store that has proved old.
- A route can have a [backup source](../docs/manual/backup-source.md), which plays from the very sample at which the first fails: `route backup`, `route revert`, and `backup` in a show file.
- `corvane route import` and `export FILE.csv` take and give patch sheets. An export to a name that ends in `.csv` is no longer a show file.
- `corvane backup` and `restore` save and bring back the show, the patch, outputs, labels and scenes while it plays. `show diff` says where the live patch differs from the file.
- A pending apply no longer undoes a later patch, removal or delay that a store which lacked it has made.
- An apply that changes a stream waits for the scenes that are about to switch. It used to silence their receivers.
- A request could stay `pending` for good after a lost store, if an earlier try had listed more receivers.
- After a lost store, an apply could cut a route out of a scene that had just been saved.
- `show keep` no longer waits for ever behind an apply that the fork holds up, and no apply or reset runs on both sides of a fork.
- A node that an apply adds with a `was` line is filled by the box of that former name.
- `corvane label`, and `labels` in a show file, name channels and outputs for the lists, the console, JACK, SDP and NMOS. `corvane stream add` and `remove` need no file.
- Ids are fixed when a stream or a device is added, so no edited file plays the wrong stream. An export writes them, and an `id` renames a thing as `was` does.
- An apply that moves a stream's `card_inputs` gives it a new SSRC and a short reported gap, so that no earlier file plays the old microphone.
- Of two controllers with separate stores, one stands by, and the other raises an alarm. A member of another etcd cluster is ignored.
- An edit sends and writes only what it changes, so it is as quick with 256 scenes as with none.
- After a lost store, a retry is `pending` until its receivers are heard, and gives the sample on which they really switched.
- After a lost store, a new stream on a link that an unheard receiver could fill waits for that receiver, even in an emergency.
- A delay belongs to its output. `amp:2-2` in a swap or a delay means exactly that output, and a reply names the outputs that it set.
- A route is refused if its queueing would use up the skew window. A route or an apply is refused if the sound systems at its two ends leave no time to play.
- An edit may give `if_version`, and is then refused if its receiver's routes have changed since.
- While an add waits for its sender, the routes that it will replace outlast a restart.
- A cut cable's alarm counts foreign routes with one leg.
- No rename moves a box. A node that is added under a name which a box still has waits for `box replace`.
- `corvane show keep` ends a fork, and the `fork` alarm says when to run it.
- An apply that gives a used name to another thing acts, but stays `pending` while a receiver is off, unless `--switched-off` names it.
- An empty store founds no show while most boxes in reach have another show's file. `corvane show keep` overrules that.
- Without most keepers, a mistyped name is `unavailable`, not `refused`.
- `corvane order found` is refused for a node that is no grandmaster. It was acknowledged, and did nothing.
- An oversized show file is refused at once, and reading a file holds up no other client's edit.

## Sound and streams

- At a latency of 8 ms or more, an `even` picture of up to 12,000 packets a second is sent on whole milliseconds, so a packet may leave up to 1 ms later.
- A device takes less processor time and memory. On memory ports its switches wake its second lane, which otherwise sleeps.
- A device with a sound card [costs less](../docs/lab/benchmarks.md#one-device-against-its-peers). A period's packets leave as one UDP burst, which a capture on the sender shows as one frame.
- A desk with many mono routes no longer spends more on a late packet than on one in time.
- A card with periods of 1,024 frames or more stays marked after an xrun until it is within two samples.
- `stream add --sdp` or `--sap`, `sdp` in a `[[stream]]`, and the console [take in a feed from another clock](../docs/manual/feeds.md), also by unicast. One device resamples it, and it plays for ever.
- `--red` and `--blue` take the path of a switch's [memory port](../docs/manual/switch.md). Such a node needs no interface, namespace or privilege.
- A device with no sound card or program [sleeps through its packets](../docs/design/media.md#rests) for part of a latency of 5 ms or more, which takes about two thirds off its first lane's cost.
- A sender whose packet ring had been outgrown no longer has each outgoing frame copied for that ring.
- [`corvane switch`](../docs/manual/switch.md) is part of the rack's program. It runs the switches of one network, for nodes on the same machine and on real interfaces.
- A stall of the first lane loses far fewer records from the evidence and from `--listen`.
- An xrun breaks the sound once, where it broke it twice and often for the quarter of a second between.
- A card on `--word-clock` is bit-exact within half a second of its start, and takes 0.46 ms less of the latency at each end. If it drifts it takes that again, so leave room for it where a word clock may fail.
- The second lane now covers foreign streams of sound.
- A desk's mono routes from one stream are played as one, and tags and resampling use the processor's widest vectors.
- `deploy` joins servers by [trunks](../docs/design/trunks.md), which pack, encrypt and repair frames, and keep clocks close under milliseconds of jitter. A remote site can join from behind NAT. The machines file can set any option of a node.
- A power cut no longer takes all of a node's latest segment of evidence, which could be hours. It takes about the last 10 s, as documented.
- A deployed switch runs at a higher priority than its nodes, as was meant. Deploy again to get that.
- `corvane check --faults FILE --deployment DIR` judges [which packets a deployed plant owed](../docs/reference/show-evidence.md#with-a-record-of-the-faults). `corvane status` no longer calls a healthy plant on trunks FAILING, nor blames the show's own switches there.
- A deployed plant can be [rehearsed](../docs/manual/deploy.md#rehearse-on-the-machines): `deploy --test-signal` has every sample checked, `corvane crew` makes a scenario's requests, and `check` says that `play` broke if a sample was wrong.
- A gap just before a change of latency is reported, even if the rack loses its power a moment later.
- A route with a backup source no longer says that it stopped up to a latency too early, when its box leaves its place.
- An NMOS activation whose `source_ip` is not our sender's is refused, where it played our stream.
- A foreign stream with its own clock plays on from a much quicker leg with no slip.
- An export loads though a foreign stream has the name of one of the show's: that name gets `-foreign`.
- A camera's frames stay on ST 2110-10's grid after a jump of show time.
- A stalled sender's backlog that comes in time no longer causes a failover when a newer packet overtakes it.
- The crew's mute does not reach a take. A restore's does, and is marked as a gap.
- A stream gets its inputs back on every card that it has left.
- A backup source takes over for a missing input only if it sounds on every channel that the first still has. A revert of part of a route to a missing input loses no sound.
- No edit of a long WAV plays, even in a part that its sender has yet to read.
- A stream returns at once after a silent cut, also when other traffic is heard first.
- An SDP may part its grandmaster's bytes with spaces, colons or dots. One with packets longer than a frame, or with ST 2110-40 data, is refused with that cause.
- A foreign stream plays on from its slower leg with no slip.
- `record start` is refused if no recorder has been heard in the last 3.2 s.
- A stream that another box sent for a while returns to its own card inputs.
- A revert to a source that still lacks an input is `superseded`, and the backup plays on, if it names the whole route.
- A box that changes its place lets a route with a backup play out before the next begins.
- The new `output` alarm warns when one of two JACK cards that an output is joined to has gone.
- In a show with no controller, switching the main desk off first no longer leaves the next night on the spare. A failover ends once the backup's sender and all its racks have been off together, or the racks for 30 minutes.
- A rack that has lost its disk also heeds a grandmaster that a controller has told, and stops a route that it had begun once it learns of an earlier controller.
- A sender of WAV files that was off during a jump of show time no longer stops or moves the others' files. A spare is told its place before it has show time.
- A backup source takes over from a stream whose sound card lacks one of the route's channels.
- A long WAV that is written over with another sound of the same length stops, with the `input` alarm.
- A rack with a short latency no longer silences or chops a late program at other receivers.
- A rack that missed a change of `latency` learns it from a neighbour, with no controller.
- An unmute after `route revert` waits for the backup source to play out.
- A stereo route that a recall or a restore brings back plays both sides from one source. It could have one side on its backup.
- An output that an apply removes keeps its last mute or gain until it has played out.
- A rack that starts amid a swap gives the new stream 100 ms before it plays the old route.
- A route whose first source is dead loses no packet as it is given a backup. A revert keeps its sample after a late failover.
- More short silences are reported: after a change of latency at a start, beside a sender on another time, of a route that is removed while its rack waits for its table, and just before a power cut. A shutdown reports no lost packet.
- A packet in flight as two times meet no longer keeps a new route silent for 675 ms.
- A GStreamer sink plays on through a new packet size, a reset or a late controller. Several sources may read one output. An unpatched video source before a selector or a multiqueue no longer holds up the sound.
- An MP3 within a WAV plays. `plan` refuses a cut FLAC.
- NMOS: `/staged`, `/active` and a disabled receiver's channels and backup outlive a restart and a takeover on the same store. A refused scheduled activation raises the new `activation` alarm, and is in the receiver's monitor.
- NMOS: a narrower stream ends the rest of its receiver's last activation. Bulk entries go from the lowest output up. A registry follows a moved stream, and a sender's version follows its SDP. Activations far ahead no longer refuse a patch or an apply.
- A foreign audio stream loses nothing when only its sequence number jumps, and one packet when a leg first appears as the other dies.
- Devices with over 128 channels meter every sample.
- An unmute or a higher gain also waits for the old sender of a stream that an apply has moved.
- A device's log warns when an output is on its backup source.
- A rack that has lost its disk no longer plays its file's routes at full level while no controller answers. They are gaps with the new cause `no-table`, and its log says why. A plant that has never had a controller still plays.
- The `store` alarm names a receiver whose table was lost together with the store.
- A sender's stall that a receiver's own latency covers no longer selects that receiver's backup source.
- A route that is wider than its sound card stays on its backup source.
- A foreign stream plays on when one leg changes its SSRC.
- A failover outlasts a restart with no controller.
- An armed `route backup` whose stream an apply narrows goes on the outputs that still fit.
- A device's new `delay` no longer ends a waiting patch as `superseded`.
- A rack that starts in the middle of a swap reports the wait for its old stream.
- An unmute or a higher gain waits until a source that the output has lost has played out through its latency and delay. A restore, an exchange of boxes, or an unmute just after a swap no longer sounds a muted feed.
- A tone is refused on an output that an unsaved mute holds, and on a device that `mute_when_unlocked` has muted. That setting silences a tone in programs, takes and recordings too.
- A rack that was off for several swaps, and finds the last sender dead, plays the stream before that one, and not the one that it had when it went off.
- `show diff` and `show apply` name a delay that the crew gave its own patch, where the file replaces it.
- After a jump of show time, a sender that restarts plays its WAV files in step with the rest, and `playback status` and `playback stop` have the right position. A device keeps one more small file, `FILE.files`, beside its `--disk`.
- After a cold start at an earlier time, silent files are listed as `stopped`, a seek leaves them stopped, and no later restart plays the old command again.
- JACK: an output that the crew parted stays parted after a restart of the server. A recorder or meter no longer hides or replaces an unplugged card. Ports that an apply adds stay on the same card when another is plugged in.
- A device follows a change of PipeWire's sample rate.
- A GStreamer cue keeps its start after a seek, after a stop and start, and after a Matroska file in a playlist.
- `--listen` keeps room for a long stall after the latency is raised.
- Variable-rate mono MP3s no longer stutter. Constant-rate ones need not state their length.
- A sound file that would be misread is refused with the cause: a plain WAV or AIFF over 4 GiB or with a short count in its header, an extensible floating-point Wave64, an MP3 that is not as long as it says.
- A long WAV that is written over with another length stops, with the `input` alarm.
- An output that was muted while its card was away stays silent when it returns. A tone ends when its box loses its place, and on a card obeys `mute_when_unlocked`.
- An input that the card lacks raises the `input` alarm. A stream with none of its inputs is not sent, so its backup plays.
- `--card` plays on cards whose playback lags their capture, on playback-only plug-ins, beside a busy capture side, and in FLOAT_LE and S24_3BE. A direction that returns late is taken up.
- Under JACK or PipeWire, a card that is plugged in late or again is joined, and its absence is a gap.
- Programs, takes and WAV playback go by show time at a box that rode out a change of it. New call: `corvane_time_jumps()`.
- A take holds its whole stretch through a stalled disk, resumes after a cold start at an earlier time, and is synced twice a second. A stall or a loss raises the `disk` alarm.
- `record start` is refused while no recorder has been heard.
- Takes and programs hear each mute, gain and tone from its own sample.
- No noise is sent as an apply removes a WAV stream, and files do not follow old commands after show time has gone back.
- `playback play` resumes a stopped loop where it stopped. Use `playback play 0s` to play once from the start.
- A program's first and last samples sound, and `corvane_close()` first sends what was written ahead. `corvane_open()` fails for a device that cannot start.
- A swap or a longer delay costs a program no pictures.
- GStreamer: pipelines play through jumps of show time, pauses, lost buffers and a display with no picture. Sinks heed `ts-offset`, take long buffers and ask for square pixels.
- Times of day use the leader's UTC offset, so cues are on time under ptp4l with software stamps. `/api/v1/status` gives `time_of_day_offset_s`.
- A recorder that is replaced ends its take. `record` and `playback` work after a device or stream was removed and put back.
- A change of a sender's address on one network no longer drops packets on the other.
- After a stall, a sender with two lanes fills in every packet that a recorder can still play.
- A receiver with a long latency loses nothing in a shorter stall. Its packet rings grow to hold the latency, up to 200 MiB each, and the log says when a full ring has dropped packets.
- A route to an SDP with one leg marked `a=inactive` ends as `unprotected`, and no longer stays `pending`.
- A device's wait for its table, or for a backup that starts late, is a gap with the new cause `waiting`.
- With `cap_net_raw`, a node repeats a join without leaving the group.
- An installed device sends a stream for half the processor time, and large pictures in bursts. With `cap_net_raw` its audio no longer passes the firewall on the way out; `--sockets` keeps it there.
- A device may have [its own `latency` and `skew_window`](../docs/manual/latency.md). `plan`, `/api/v1/latency` and the console give each receiver's budget.
- [libcorvane](../docs/reference/library.md) makes your own program a device, and its GStreamer elements send and receive real video.
- `corvane record` makes takes at devices with `--record`, and `corvane playback` starts, stops and seeks WAV files on one sample. Long files are read as they play.
- `groups` in a show chooses its ranges of multicast groups.
- A sound card's inputs take a period and 1.4 ms less of the latency, and its outputs 1.5 ms less. Resampling costs a twentieth of what it did.
- `--word-clock` makes a card that is clocked from show time bit-exact.
- `--card` drives ALSA itself. A device takes its card or its JACK server again when that returns, with its connections.
- An installed device plays and sends on a thread of its own, so a recall, an apply or a flood of control messages no longer breaks its sound.
- A receiver merges each stream once, however many routes use it. One with over 128 outputs in use meters only some of its samples.
- With two cores and a latency under 30 ms, a second lane sends and plays while the first is stalled. It costs about 4% of a core; `--lanes 1` turns it off.
- After a pause, a sender catches up at the speed that the routes in force leave it. It overflows no port that live patches have filled, and no unused slow link holds it back.
- The gap for a sound card's xrun begins at the first sample that was not heard. It began 0.5 ms late.
- No clock says `holdover` while over a sample out after one bad stamp on a delayed link, or after a noisy grandmaster's lead.
- A small device takes under half of the memory that it did.
- With keys, our packets have tags, and a forged one is not played. Receivers of 0.1.0 still play them.
- A foreign sender with its own clock is silent until its pace shows 48 kHz: for 40 ms, or from 0.5 s if it jitters. One at another rate is never heard.
- A foreign sender that takes over a second to make up a stall is silent until it has, since it looks like one at a higher rate.
- A foreign sender on show time that restarts at another sample rate is silent.
- A foreign sender on show time is followed to any offset that it announces, and to a near one that its route cannot play. It plays again after its PTP leader reboots.
- An SDP may have two sources in one section, a payload type for each leg, several formats, a section for FEC, or a byte order mark. A section's clock overrides the session's.
- Announced names keep their letters, and `--sap` takes names with colons, such as Dante's. A changed announcement replaces the old, and SAP may be compressed.
- Our SDP has a version that rises, its sender's address and `a=extmap` lines. A removed stream is withdrawn by SAP.
- A late output that cannot move to its place falls silent, even if its sender has no timing. Two brief echoes when two times meet are mended.
- A sender that wakes from a pause no longer overflows a port that is under two thirds full.
- On standard switches, a swap back after 2 s has no gap, and a stream returns within 5 ms of a silent cut's end.

- `--listen` keeps each earlier recording in `NAME.take-N/`, and a recording is whole after a kill.
- Priority-tagged audio plays, labelled addresses are used, and a low `igmp_max_memberships` limits no joins.

## Timing

- A device's evidence shows that its lock lapsed while its control thread was stopped, as its outputs did.
- An order that is sent again is not obeyed twice after a lost store and a restart of its clock, which now keeps the ids on its disk.
- No two parts of a plant say locked, also in a show with added voters or over 16. The leader of a part that cannot be sure says `holdover` too. A `show reset` changes no voters while most of the old ones cannot be heard.
- With keys, linuxptp 4 can follow our clocks, and ptpd can lead them. A Sync is now 44 bytes, and its signed Follow_Up vouches for it.
- Another maker's master gets plain Delay_Reqs, at the rate that it allows. The Syncs in between keep the lock.
- The alarm `no-time` and the node's log say when a leg gives no time, and name a leader that is in another domain or uses peer delay.
- A network card's clock may come late, go, return under another number, be slow to read or give no stamps. The node falls back on the kernel's stamps, says so, and takes the card again when it works. The alarm is `stamps`.
- A clock that loses its grandmaster and leads for want of another no longer claims a narrower bound than it had.
- Behind transparent switches, a backup grandmaster whose stamps have just recovered takes over within 2 s.
- In a show with no controller, no clock locks while any clock's disk there knows of other voters. A box with an empty disk used to.
- A device no longer says `locked` behind switches of f7a7247f that report a lengthened link.
- The first exchange after a cut stays in the bound until three more confirm it.
- Behind transparent switches: a takeover keeps the lock (up to 64 clocks on a segment); a rack locks to a grandmaster that was added while it was off; `accept-cable` carries over to the successor.
- The lock no longer flickers under an accepted delay of milliseconds.
- `kill -USR1` on a `corvane` node gives it `accept-cable`, for shows with no controller.
- Behind transparent switches, a voter whose way to the grandmaster is poor keeps its vote. A longer trunk to the witness no longer unlocks the whole plant at a takeover.
- A box with an empty disk no longer gives a lock to boxes whose disks know of other voters.
- A clock no longer says `locked` while all its paths have a longer round trip than before, even the same both ways. It says `holdover` within 1 s, and `unlocked` after 7 s if the delay is over 10 µs. It plays on. `accept-cable` restores the lock.
- A show that names a controller locks only once that has run. Until then it plays in `holdover`. Later nights lock without it.
- A file with no controller gives no lock on disks that have that show with other voters.
- A `declare-off` must be given again after any restart of a clock that its quorum needs.
- Behind transparent switches, a clock that the show does not list is no longer believed whatever its round trip.
- A burst of bad stamps no longer hides heat from a clock's bound.
- With over 16 voters, a box that is cabled to another of our switches than the show says casts no vote.
- A clock on software stamps that only wanders raises `clock-adrift`, and not `wrong-time`.
- Where over 64 clocks share switches that are unaware of PTP, devices send their delay requests by unicast.
- A delay that comes to a young or warming link gives `holdover` until it ends or is accepted. It could give a false lock.
- A delay that slowly passes to one direction on the trunks gives `holdover` sooner. A false lock is now [rare](../docs/reference/known-issues.md) there.
- Behind transparent switches, a delay both ways gives `holdover` at once, and not after 25 s. `accept-cable` restores the lock.
- A grandmaster that relieves a switch keeps the lead. It could give it back for seconds on end.
- Fewer echoes and gaps as a provisional time gives way after a blackout.

## Security

- `corvane fault change-keys` works again in a rig that has a key file.
- A rack that missed the retirement of its key gets the new one from a controller that has taken over. Two controllers whose stores went back no longer stay on a retired key.
- A node refuses to start with no key, and a box with the show's key. So does a rig on several machines with none. `--insecure` waives these and the refusals below.
- `deploy` keeps a certificate authority, and its etcd takes only that authority's certificates, on both ports. Controllers have `--store-ca`, `--store-cert` and `--store-key`.
- `deploy` serves the API over HTTPS.
- A controller listens beyond loopback only with a certificate, and a command sends no token to another machine in plain HTTP. `HOST:PORT` with a token means HTTPS.
- A controller with a certificate also serves plain HTTP from loopback, and tells other plain clients to use HTTPS.
- An address may try ten wrong tokens a minute. That never stops a token of 32 characters, or one already used from there.
- An edit of the tokens file takes effect within a second, and ends a revoked token's event streams. A service needs `systemctl reload`.
- Without tokens, only root and the user who started the controller may change anything.
- Root's commands ask another person's rig only with `--plant PID`, and no command falls back on another person's `127.0.0.1:8480`.
- The first `deploy` over an earlier folder sees a new swap of names. In a folder with keys but no history, a reused name is refused.
- Every OSC sender needs the passcode, even on loopback.
- A controller with a certificate takes `--advertise` and `--peers` as HTTPS.
- `corvane key tls` never replaces a `machine.key`.
- A deployed etcd starts where the machine's own name is 127.0.1.1, and then listens on every address.
- A command says when a controller or its leader has no TLS, and names `--insecure`. `status` says when it needs a token.

## Command line and console

- The console shows a change that waits, and lets you name the boxes that it waits for as switched off, or give it up.
- `corvane rehearse --installed` and `corvane up --installed` run [the installed nodes on our switch](../docs/lab/installed-rehearsal.md), with keys, and judge all ten promises. `bench/festival` takes `--installed`, and `--keys` for the rig. `--profile` says [where the time went](../docs/lab/installed-rehearsal.md#where-the-time-went).
- A message to all nodes no longer holds up the media in `corvane switch`, and a device no longer polls its disk while that writes.
- `corvane status` and `corvane fault` reach a rehearsal with `--native`.
- `report.json` has `all_playing_s`, `missed_bursts_s` and `host_withheld_s`, and for installed nodes `last_started_s`, `switch_cores` and `launcher_cores`.
- The alarm `feed-clock` names a foreign stream whose sender is off show time or drifts from it, before it falls silent. The route's reason says so too.
- A `loss` alarm no longer blames healthy senders when both of a receiver's cables lose packets, or when the loss is rare.
- The show log has `gap-end-unknown` when a device is lost during a gap. A long wait for the table at power-up is reported whole.
- `corvane check` orders a node's starts by time, and counts any end with no clean stop as a hole. It knows the name and the sender of a stream that was added live.
- `what-if` calls a route uncertain if its other source may have only some of its inputs.
- Every view of the console says what is muted. **Outputs** lists only the muted on request, reaches every row, finds streams and zones, and keeps its question in sight. `GET /outputs` takes `stream`, `zone` and `muted`.
- The console warns of a reload that ends a change's retries. A gap names all its outputs, and its alarm.
- `network-test` has the check `paths`, which tries every group and port that a plant uses, both ways.
- `deploy`'s etcd, its move to TLS and its recovery work on etcd 3.4 and 3.5. A member with an empty disk joins as a learner, so it cannot cost the others their quorum.
- Commands name their server in the TLS handshake. The units load the `ptp` and `snd` modules first, and overlaid nodes always speak IGMPv3.
- `what-if` does not count on a source that lacks the route's input.
- `corvane check` allows a mute that was sent with no leader.
- `corvane check` catches a dropped mute after a lost store, a scene's wrong sample during a founding, and a setting that is `superseded` by the same value.
- `corvane check` no longer blames holdover in a stored show with added voters, an old disk's table from before a reset, or a cue whose retry is acknowledged after show time went back.
- The console sends an unmute only after the earlier changes of those outputs' sound. A new change needs no keepers after a lost store.
- `deploy` leaves two racks that swap names on their machines. A new member of etcd keeps `ETCD_UNSUPPORTED_ARCH`.
- While a member of etcd is away, `what-if` gives `unknown` for the loss of any machine.
- A controller with another show's file or store no longer blames its cables.
- `corvane check` no longer blames a lock that rests for up to 750 ms on a pulse that a neighbour kept.
- The show log is synced twice a second.
- `what-if` counts a change that has only just been armed.
- A deployed member of etcd with an empty disk waits for the other two, and joins under a new id.
- Copying an earlier `show.key` undoes no change of keys: a service keeps those that boxes use in its state folder, as `used.key`.
- Nodes on overlays keep their MAC addresses, and so their votes.
- `deploy` leaves a renamed node on the rack that has its former name.
- The unit that `deploy` writes for a controller starts it. It had ended with "--show requires --red".
- A controller no longer crashes if it starts while etcd takes connections but does not answer.
- With no leader, a standby's mute reaches a spare, a guest can mute her zones, the console can mute and unmute, and `alarm list` says why.
- `status` names a member of etcd that is away. `what-if` notes a threat to its quorum, and knows of a standby.
- A service that goes from its own store to etcd copies that store in, with the log and what is pending.
- A renamed standby is heard though its file has lost the `was`. `key status` reports a generation that only a standby has.
- `status` waits up to 5 s for a controller that is held up.
- On an empty store, a box outside the show is not believed under a key that the file retires.
- Truer advice for two voters, a stale key, a backup in a fork, and an order with no node. `set-aside-*.toml` names a deployed WAV as the laptop does.
- The console's Undo declines after a later delay, or an apply that changes a device's delay, latency or size; a label still does not stop it. It can take back a foreign route's delay. The time of day follows a new timescale (`/health` has `time_of_day_offset_s`).
- A pending reply names `corvane box replace` while a spare is heard and a device is not.
- `corvane check` also catches: a plant that no controller leads (sim), an old show that is confirmed for a backup, a dropped route that plays on under a swap, the test signal in place of an added WAV (native), a superseded request that is taken later, a label that nobody gave, and in lockstep an acknowledgement on one network. Evidence has four new records (`switched-off`, `ticket`, `confirmed`, `carries`), and the manifest has each node's `outputs`.
- A rehearsal no longer takes a renamed switch for new hardware, and refuses the scenario.
- `network-test` tries PTP both ways.
- `what-if` considers armed changes.
- The show log writes `hidden`, and not `cleared`, for an alarm that a wider fault hides. It ends alarms that went while the controller was off.
- The console's Undo takes back a recall's delays and its name, and works after a change of label. A recall names the locked outputs that it leaves.
- In the console's Outputs, the search finds labels, a double click counts once, and a gain that was not sent is marked. A backup can be downloaded unconfirmed.
- Times may be written as `30min`. A preview no longer lists a route as both left alone and removed.
- An upgrade from 0.1.0 keeps video routes, and the patch of every show on a rack's disk, even with a new store. What cannot be converted is refused and left as it is.
- Going back to 0.1.0 works after an unclean stop. A request left pending under 0.1.0 no longer marks other routes `pending`.
- `deploy` keeps each box with its node through renames and swaps.
- Keys changed on a deployed controller outlast the next copy of its folder (`show.key.changed`).
- A restarted rack no longer reports only to a second machine that stands by under the leading controller's name.
- The show log's lines wait for a full disk and are then written. An `entries-lost` line counts any beyond 8,192.
- `what-if` judges routes that play on behind a pending change, and a controller that shares a device's box.
- The show log has an outage until 80 ms before its receiver's power cut, while up to 10 small devices have gaps.
- A box with no show file logs in the show's time zone.
- `rehearse` and `check` say how much each named exemption excused, also under `exemptions` in `report.json`.
- `corvane run` starts one box of a small show. A device can be the grandmaster and the controller too, so [two boxes are enough](../docs/manual/first-sound.md).
- `corvane what-if EVENT...` and the console's map say what a fault would leave silent, unprotected or unlocked, given what is broken now.
- `corvane alarm list` says what to do about each alarm. `alarm shelve` and the console put one aside for a while.
- With `--osc` and `--osc-senders`, a desk can recall scenes and mute by OSC, and is told the active scene and the verdict.
- An operator's token can be limited to zones, with `zone=` in the tokens file.
- The console shows another client's patch sooner, and names the active scene.
- A zone that loses power is one `zone-down` alarm. Scripts that watch for `node-lost` or `cable-cut` should watch for that too.
- `corvane output` and the console mute, trim, invert and lock [outputs](../docs/manual/outputs.md). Edits of routes take patterns of receivers, and delays in feet. `scene recall --keep-delays` leaves delays alone.
- For a [line check](../docs/manual/line-check.md): meters at senders, `output tone`, alarms for silence and clipping, and `box inventory`.
- `corvane deploy` writes each machine's settings, keys and systemd units, and red and blue as [VXLAN overlays](../docs/manual/deploy.md) where there is no multicast.
- Under 20 ms, with real-time priority and cores enough, the rig wakes nodes as frames arrive, and each has two threads on different cores. `--schedule relay` takes fewer cores.
- A big plant in the rig boots in a third of a second, and its first routes are no longer late on a calm host.
- The show log has the whole of an outage that ended over 80 ms before a power cut.
- A flood of gaps no longer pushes alarms out of `/api/v1/show-log` or the console. Devices get 4,000 of its entries, unless you give `from_devices`.
- `corvane check` holds each output to one patch, from the order in which its receiver took the requests.
- Scenarios have `keep-show` and `reset-show`, and `channels` on a swap or a delay.
- Times of day in commands, replies, logs and the console are what the crew's watches say. The API's times are still show time.
- `status --controller` lists the nodes that you name, and FAILING always comes with a failing route or an alarm.
- The console fits a phone, counts a double click once, keeps its questions in sight, and offers video only to displays.
- The console's Undo names its target and never passes over a change unasked. Emergency holds for one change.
