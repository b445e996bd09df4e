# 1871. What the base lacks held up all stocking

**Fixed for devices, open for the base.** **Found** in a rig in which one crew stayed away from camp: after 45 s the others had 1 MB each.

**Cause.** A link has 128 places for wants of one class, and a want stands for 30 s. Wants for the absent crew's items took all places, and took them again when they lapsed.

**Fix.** Once the link has brought nothing for a second, a stocking want is taken back and rests for 30 s. `TestWhatTheBaseLacksHoldsUpNoStocking` has 500 such items.

**Left.** The base's own pass (`fillBase`) stalls in the same way, for 30 s for every 128 items whose holders are all away. It loses nothing, but the work of crews that are at camp reaches it late. The same rule should serve there, but slow links need their asks to stand.
