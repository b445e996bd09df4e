# 2173: the daily order retired the basemap, and a crew was called ready without it

**Found** by an outside check on real processes.

Maps are loaded on the first day and never edited, so `--older-than 24h` took them. Nothing then listed their names, so no read brought them back, and `cairn ready maps/` counted only what was left.

**Fix.** A draft spares what a keep on its base covers, and the preview says so. `ready`, `keep` and `next` say when an order may cover more of their selection. They cannot say how much, and still exit 0. `TestRetire` has both.

**A keep on a handheld alone** spared nothing, since the base does not know of it. Such a device now keeps the body, and has a base recall the item. A keep of everything does not, nor the TAK server's of all chat, since one forgotten courier would undo every order. Having `ready` exit 1 was rejected, as it then would for good after the first order by age.
`TestWhatAHandheldKeepsComesBackAfterAnOrder` has that.

**Cost.** A question to the base, and a notice to all, for each such item at each order. With no base in reach, it is hidden until one is.
