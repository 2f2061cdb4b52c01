# Promise check 1

An independent check of a running plant against [the list of promises](../docs/promise-list.md). Its nights are being run.
