package store

// A stowed entry is listed, but is for now no part of the catalog that devices compare. The log has no word of that, so a start ends it.

// IsStowed reports whether an entry is.
func (c *catalog) IsStowed(i Index) bool { return c.stowed.Has(int(i)) }

// Stow stows an entry that IsNews, or makes news of one that is stowed. So does a higher version.
func (c *catalog) Stow(i Index, stowed bool) {
	if e := c.Entry(i); stowed != c.IsStowed(i) {
		c.stowed.Put(int(i), stowed)
		c.sums[e.OwnerID] ^= PageChange(e.Key, 0, e.Version)
	}
}
