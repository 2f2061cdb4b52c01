# What a controller cannot know

Each of these is two runs in which every disk in reach and every message is the same, so the controller gives one answer in both.
They are written for somebody else to check. None has been checked independently yet.

| Limit | One run | The other | What it does, and says |
|---|---|---|---|
| A final outcome changes once the store and a receiver's disk are both lost | A request ended. Both copies of its receipt went back to before it. It is sent again | It is sent for the first time | It runs. To refuse would refuse every new request. If another receiver has a receipt, the request is known as a retry |
| The same, if the receiver was removed and never returns | A retry whose first try ran there | A retry whose first try never arrived | `superseded`, saying that it may have run there. It is never `refused` |
| A request with no ticket runs late | A copy of one that ended, whose receipts are all on boxes that are off, or have been dropped after 4,224 later ones | A new request | It runs, since scripts without tickets must work while a rack is off. Its own receivers still know it by their receipts, and so do [those that it would now reach](bugs/bug-late-scene-request-ran-at-a-new-rack.md), within bounds |
| A `pending` request is lost | The store is lost, and no receiver took it | It was never sent | A look-up says that it is safe to send again. Nothing was confirmed |
| An `unavailable` request may have run, or may yet | Its entry or version reached a box that is now out of reach | It did not | Those are the words of the reply and the command. A retry gets the outcome once the box is heard |
| An edit comes after a later armed change | Two leaders in turn heard no time, and the edit came before the cue's | It came after | The edit is last. It was `pending` while the cue fired, so no reply had promised the other order |
| An apply undoes a later edit at a receiver that it had not heard | A store that lacked the apply patched it after show time had gone back | That patch came before the apply | The apply is last. It had the crew's consent for that receiver, and was `pending` while the patch was made |
| An apply is missing once the store and a keeper have gone back | Every box that runs it is off | It was never made | The old show is served. No backup or export is confirmed while a receiver is unheard. The first box to return brings the apply back, or shows a fork if that would remove a route |
| An old disk brings an earlier plant's applies or spare | The crew emptied the other disks, and began from the same first file | Those disks were lost | The applies are taken if they remove no route, and are a fork otherwise. From any other file it is always a fork. `show reset` is how the crew says which it means |

`AnApplyThatMostKeepersLack.*`, `APatchAtARemovedRack.*`, `ALostStore.*` and `StartedAfresh.*` run the rows that have something to show.
