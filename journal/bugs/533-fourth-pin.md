# 533. A fourth pin seemed to stay

**Not a bug of the node.** The script that found it took each device's last report of an item for its state. A device that loses its disk reports no end of its pins.

In one run, two of the four had been wiped, and the version was on two disks. Counting only bodies that are on a disk clears all three reported seeds.
In 16 runs counted so, one item had four pins after 7 calm minutes. That seed had none with 22 calm minutes, though that is another draw.
