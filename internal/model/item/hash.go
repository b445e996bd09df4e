package item

// Scramble spreads each bit of a number over all of the result. No two numbers give the same.
func Scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// VersionHash stands for a version as surely as a key does for an item. No two versions of one item have the same.
func VersionHash(key Key, version Version) uint64 {
	return Scramble(uint64(key) ^ Scramble(uint64(version)))
}
