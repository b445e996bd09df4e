# Beneath a mesh

The mesh radios that teams buy repeat every broadcast. Through such a network Cairn saved 0 of 36 writes, and the manual only said to run no mesh protocol.
Figures are single runs on a loaded 32-core virtual machine: Linux 6.12 in QEMU, six simulated radios over three hops, 802.11s under batman-adv, 2 Mbit/s. No real radio was at hand, and no frames collide there.

## Where to run

| Cairn is given | Air for a save of 200 KB | Saves under load | Pings through the mesh meanwhile |
| --- | --- | --- | --- |
| the bridge (8756eff2) | 3,400 KB | 5 of 8 | 92% lost |
| **the radio beneath** (8756eff2) | 233 KB | 9 of 9 | none lost; 95% in 77 ms |
| the same, with this work | 227 to 236 KB | 12 of 12 | none lost; 95% in 107 ms |

A radio that batman-adv has enslaved still takes and gives other packets. So the protocol needed no change, only a person who gives it the right interface. The wrong one showed no risk at all.

## Noticing

| Option | Verdict |
| --- | --- |
| Go down to the radio unasked | Not built. A router can have two mesh radios, and the radio's firewall and address need a person anyway |
| Blame any bridge | No: a bridge over a cable, or over a radio that forwards nothing, is a sound network of one hop |
| Count frames that come twice | No: batman-adv and 802.11s drop the repeats before a socket sees them |
| **Read what is stacked** | sysfs leads from the bridge to the radio, and nl80211 gives `mesh_fwding` and the peers, without privilege |

sysfs gives batman-adv no type, so the node asks for the driver's name. The first version had that name from memory, cut short, and named nothing. Only the emulated kernel showed it, and the project's own test now boots one.

A radio that is itself a bridge's port hears nothing, since the bridge takes its frames. That is named too.

**Not noticed:** a flooding radio at the end of a cable, which looks like any Ethernet; and a neighbour that is no mesh peer for another reason than the limit.

nl80211 is asked through `mdlayher/genetlink`, every 5 s, since some drivers ask their firmware about each station.

## OpenWrt

| Choice | Why |
| --- | --- |
| An .ipk made with tar, not by OpenWrt's SDK | The program is static, and the SDK is one large download for each target. opkg wants its own name for each processor, so four names get the same arm64 files |
| A file in `/usr/share/nftables.d`, not a rule in the user's settings | It goes with the package, and can be tested with plain `nft`. It needs firewall4, so 22.03 or later |
| The service sets `addr_gen_mode` and `disable_ipv6`, also when an interface comes up | A radio beneath a mesh may have no link-local address |

Nothing here has run on OpenWrt. `TestOpenWrtsServiceAndFirewallRuleLetADeviceWork` runs the rule behind a firewall that drops all else, and the script against stand-ins for procd. Releases that use apk have no package.

## Tests that changed

| Test | Change |
| --- | --- |
| `TestAHandheldRejoinsByItself` | Boots Linux 6.12 in place of 6.1, with a third radio. It gains a scan, a dormant interface, the priority, a crowd and a mesh, and loses nothing |
| `TestStayJoined`, "a driver that ignores a BSSID" | Demanded six link-downs in ten minutes, which was bug 1626. It now demands exactly two. A new case keeps the six for a wrong channel |
| `TestLinkMakesNoNeighbourAndNoBackup`, now `...BesideOne` | Demanded that a lone van with a link cannot save, which was bug 1627. It now demands that with the link down, and that a van with neighbours makes no backup over it |
| `TestABaseShowsItsLinks...` | Its status now has no neighbours, as a real base's has none. It runs for a van too |
| `timeline.MayBackUp` | Stricter: the checker also expects repairs over a link from a device with no radio within 1.5 times the range |

## The fine print

These details were in the manual until it was [rewritten](manual.md). They describe the build at 68afbae6.

### Beneath a mesh

An open mesh router runs batman-adv over an 802.11s radio, with a bridge on top. Give `--interface` the radio itself, as `iw dev` names it. The mesh goes on carrying voice beside Cairn, which does its own relaying. Through `bat0` or the bridge, every device would repeat every frame.

| Setting on each router | Why |
| --- | --- |
| `mesh_fwding` is 0 | Otherwise 802.11s repeats every frame too |
| `mesh_max_peer_links` exceeds the routers that gather in one place | A radio hears only its peers |
| The radio has a link-local address, and UDP port 7440 is let in | It often has no address, and is in no firewall zone |
| `--bit-rate` is the radio's `mcast_rate` | Cairn sends no faster |

Status names a wrong interface and the first three settings, with the remedy. It cannot see into a mesh radio at the end of a cable. Such a radio repeats every frame, so it needs `--mesh`.

On OpenWrt 22.03 to 24.10, the package adds firewall rules, gives the radio its address and runs the node:

The rules let in frames and, for `--lan`, port 7441 from private addresses on any interface. `/etc/config/cairn` also takes more flags, and the data folder. That is `/srv/cairn`, which a firmware upgrade erases, so hand over first or choose another disk.

**The package has been built, but never installed on OpenWrt.** Its firewall rules and its service's script are tested on Debian, with stand-ins for OpenWrt's own functions. The mesh has run only on Linux's simulated radios, so try voice beside Cairn before you rely on both.
