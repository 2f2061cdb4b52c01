# Converting format 3

## The problem

The new control plane stores other records than release 0.1.0, and a plant must not lose its routes, scenes or receipts in an upgrade.

## The choice

Convert once, where a disk or a store is opened, and keep the old one beside it. The other way, a reader for each record inside `control`, would have kept two formats in every class.
`src/migration` is one function from all the old records to all the new, with its own copy of the old schema. Deleting the folder and its few calls ends support for format 3.

- Each holder converts alone, and they must agree. So the conversion draws no random number, and reads no clock.
- A store whose apply is still pending is refused, with the remedy. Nobody can tell which hosts have that version.
- The new controller does not speak the old protocol. An old device plays on, and its patches wait until it is upgraded.

## How it was checked

The real 0.1.0 program wrote a plant with edits, a scene, an armed cue, a waiting request and an applied show, once on SQLite and once on etcd (`tests/samples/format-3`).
`test_migration.py` opens each whole, without its store, and without its disks, and retries the old requests by their ids. It needs no old program.
