package item

import "slices"

const (
	// CommonBytes is the size of a commit's digest, key and certificate, which all deletions by one device have in common.
	CommonBytes = 32 + 32 + 64
	// namesAt is where the owner and the name begin in an encoded commit.
	namesAt = 2 + 8 + 4 + 4
)

// Abridge divides a well-formed encoded commit into its common part and the rest, and leaves out its owner and name.
func Abridge(commit []byte) (common, rest []byte) {
	f := fields{rest: commit[namesAt:]}
	f.take(int(f.number(1)))
	f.take(int(f.number(1)))
	middle := f.take(len(f.rest) - CommonBytes - SignatureBytes)
	common = slices.Clip(f.take(CommonBytes))
	return common, slices.Concat(commit[:namesAt], middle, f.rest)
}

// Unabridge puts the commit together again. It returns nil if rest is too short to be one's.
func Unabridge(owner, name, common, rest string) []byte {
	signatureAt := len(rest) - SignatureBytes
	if signatureAt < namesAt {
		return nil
	}
	b := append(make([]byte, 0, 2+len(owner)+len(name)+len(common)+len(rest)), rest[:namesAt]...)
	b = append(append(b, byte(len(owner))), owner...)
	b = append(append(b, byte(len(name))), name...)
	return append(append(append(b, rest[namesAt:signatureAt]...), common...), rest[signatureAt:]...)
}
