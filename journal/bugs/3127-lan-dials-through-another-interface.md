# 3127. `--lan` dialled by the routing table

**Fixed for the device that dials. Open for a base.** **Found** by a model testing networks from outside, on real processes.

**Showed** on a device with a second interface in the same subnet. It heard the base, and never linked.

**Fix** (`tunnel/tcp.go`). A call to a base is bound to the LAN's interface.

**Left.** A base with such a second interface still answers by its routing table. Its listener is opened once, and its interface may come later or be made anew, while only root may bind a socket again. It has to listen anew for each interface, which there was no time for.

**Tests.** `TestABaseIsDialledOnTheLANsInterface`, and `TestABaseAnswersOnTheLANsInterface`, which is marked.
