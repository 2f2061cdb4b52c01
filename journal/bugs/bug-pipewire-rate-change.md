# After PipeWire changed its rate, a device played 8% flat

**Seen.** 1,000 Hz sounded at 920 Hz until the device was restarted.

**Found by.** An independent test with `pw-jack`.

**Cause.** The rate was read only when the client was opened.

**Fix.** A period at another rate is silent, and the client is opened again as after a restart of the server.

**Cost.** A reported gap of about 0.6 s.

**Test.** `test_a_device_follows_pipewire_to_another_rate`.
