# The changed test of the apply fixes, reviewed

| Test | Change | Verdict |
|---|---|---|
| `transparent_clock_test` | The clock is built from a count of three ports, and not from three skews of zero. | As strict: no assertion changed, and the skews were zero. `Cables/AppliedCalibration` covers calibration behind transparent switches. Stock clocks behind them lose `calibration`. |
