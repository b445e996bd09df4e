# 2174: a draft was not refused beside the last release

**Found** by an outside check with a build of 7df07213. It knows no orders, but stated release 7, as this one did. It served nothing outdated, but put its neighbours in doubt.

**Fix.** This is release 8.
