# Under JACK, a parted output sounded again, and a recorder passed for the card

**Seen.** After a restart of the server with a late card, an output that the crew had parted was mixed into the PA. A recorder on the outputs hid an unplugged card, and one that was joined while the card was out made the device forget the card. Ports that an apply added went to a headset that JACK listed first.

**Found by.** An independent test of the connectors.

**Cause.** Each restart offered every output to the card again. Any peer counted as the card's replacement. Channel numbers were places in the server's present list.

**Fix.** An output is offered once. A missing card is forgotten only for another card, or for a program that passes sound on and is still joined when the card returns. A channel number keeps the port that it first had.

**Cost.** A port that is joined to two cards has gaps while the first is away, until a card is joined to it anew. After a card is exchanged for one with other port names, new ports are joined by hand or by a restart. Both were [mended later](bug-jack-waits-for-a-replaced-card.md).

**Test.** The tests in tests/blackbox/test_jack.py that use `plug_card`.
