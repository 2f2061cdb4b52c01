# A show's text killed the controller, even in a diff

**Seen.** 200 KB of `a.a.a…=1` overflowed the stack. A 10 KB name with braces took 1.2 GiB. A long unknown name, or a
chain of 20,000 switches, held the API for seconds.

**Cause.** The TOML parser bounds nested values but not keys, and names were expanded and compared before their length
was checked.

**Fix.** A key has 16 dots at most, which is checked before parsing. Braces are not expanded beyond 255 letters, and
only that many are compared for a suggestion. A chain has 255 switches at most, as PTP requires.

**Test.** `ShowFile.AKeyOfManyPartsIsRefusedBeforeItIsParsed`, `Names.BracesAreNotExpandedIntoLongTexts` and
`ShowFile.AChainOfSwitchesThatPtpCannotCrossIsRefused`.

**Cost.** None for a show that could run.

**Checked.** An independent reader tried 24 more texts. None crashed the parser, got past the count of dots, or took over 130 MiB.

**Mended later.** The parser's time grew with the square of the number of tables: 3 MB of nested `[[a.a]]` took over 10 s. Its searches are now
counted before it runs, and a text that needs over 500 million steps is refused. `ShowFile.TablesThatWouldTakeLongToParseAreRefusedFirst` shows it.

**Checked.** An independent reader tried 13 hostile texts, with quoted keys, inline tables, comments and odd strings. The slowest took 0.9 s, and the listed form of the ten sites still loads; it held.
