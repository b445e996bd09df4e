# 1730. A lone van on an old disk went on while its far end still lacked its news

**Fixed.** **Found** by a model that read what was left of `--no-radio` once [a lone van could save](1627-lone-van.md), and then told the story of [bug 1260](1260-far-end-vouches-while-lacking.md) with a van.

**Showed.** A van and its hub both start on old disks, and the van's later roster is in the hub's backlog from a third site. After 42 s the van was level, and would have saved a write on the condition that its old version was the latest.

**Cause.** A device with a radio waited only 42 s for such a far end, since its backups were taken to be with its neighbours. A lone van's are not.

**Fix.** The wait is cut short only for a device that has a neighbour.

**Cost.** Like a base, a lone van that starts beside such a far end answers and writes nothing until that backlog has come.

**Left.** What bug 1260 left: among neighbours that lack its latest version too, a van still goes on after 42 s.

**Test.** The case "a lone van" of `TestAStartWaitsForNewsThatItsFarEndStillLacks`, which failed before.
