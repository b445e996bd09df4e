package item

// Rendezvous is a device's draw for a key. Those who choose the highest agree without a
// word, and a change of devices moves only the keys of those who came or went.
func Rendezvous(key Key, device DeviceID) uint64 {
	h := (uint64(key) ^ uint64(device)*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	return (h ^ h>>31) * 0x94d049bb133111eb
}
