# 430. The warning to upgrade names "#9250b991"

**Cause.** Of a frame of another format only the sender's ID can be read. Its name was looked for among the live neighbours and the catalog's owners, so a
device that owned nothing had none after the restart for an upgrade.

**Fix.** The notes of who has been heard of have the name too. For a device that was never met, the warning says so, and gives the file in the incident's
folder that holds its name.

**Not chosen.** A name in the envelope costs air in every frame, and released builds would not send it.

**Test.** `TestADeviceOfAnotherFormatThatOwnsNothingCanBeFound`.

## A full catalog blames the neighbours

A write that the catalog could not take was refused as `no-room` with no cause, so the API said that no device in reach had room. It now names the catalog.
`TestAFullCatalogIsNamedAsTheCauseOfARefusal` fills the table of owners to show it.
