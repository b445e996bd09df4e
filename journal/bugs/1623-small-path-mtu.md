# 1623. A link never came up over a path that drops large packets

**Fixed.** **Found** by a model, on a path that drops packets of over 1,400 bytes and sends no ICMP, as tunnels in satellite networks can.

**Cause.** TLS's first message fills a packet, and TCP repeated it for ever. Also, a name had to be looked up and connected to within 6 s, which Go splits among its addresses.

**Fix.** Both ends limit segments so that packets fit 1,280 bytes. That costs 0.6% more headers, which `--link-rate` counts. The lookup has only the system's own limits, and after its first answer runs beside the calls. Each address has 6 s, and the one that last worked goes first. A handshake has 30 s, not 15, and one that stalls names the MTU.

**Not chosen, on paper.** Linux's `tcp_mtu_probing` is a setting of the whole machine, and loses seconds on each connection. A longer limit for the handshake would find a path that has come back later.

**Left as it is.** A link still refuses a round trip of over 2.5 s, which ages rest on, and ends after 15 s of silence.

**Test.** `TestALinkCrossesAPathThatSilentlyDropsLargePackets`, which fails with segments of 1,440 bytes, and `TestANameServerMayBeSlowOrDownAndANameMayMove`.
