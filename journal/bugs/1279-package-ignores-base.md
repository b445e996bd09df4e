# 1279. The .deb neither restarted nor stopped a base

**Fixed.** **Found** by a model reading the package's scripts, as a lead.

**Showed** on an emulated Debian machine with the unit of docs/sites.md. After an upgrade the base still ran the old program, which shares nothing with vans of a newer format.

**Cause.** The scripts named only the units that the package brings.

**Fix.** They name `cairn-base` too.

**Also.** The test's own handler of failures ended before it switched the machine off, so a failure took 15 minutes.

**Test.** `serve_as_base` in `TestAHandheldRejoinsByItself` installs, upgrades and removes. It failed at the upgrade before.
