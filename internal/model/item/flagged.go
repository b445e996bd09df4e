package item

import "crypto/sha256"

// A finder can give its write the number, line and mark of a saved one. So a commit over a revoked key's names that by a hash.

const flaggedParentBytes = 16

// SetFlaggedParent has the commit say which very version its Parent is.
func (c *Commit) SetFlaggedParent(parent *Commit) {
	c.Extra = c.Extra.With(tagFlaggedParent, parent.hash())
}

// HasParent reports whether the commit was written over old. Unless it names a hash, only the number tells.
func (c *Commit) HasParent(old *Commit) bool {
	if hash, named := c.Extra.Value(tagFlaggedParent); named {
		return hash == old.hash()
	}
	return c.Parent == old.Version
}

func (c *Commit) hash() string {
	sum := sha256.Sum256(c.Append(nil))
	return string(sum[:flaggedParentBytes])
}
