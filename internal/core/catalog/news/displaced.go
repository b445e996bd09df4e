package news

import "example.com/cairn/internal/model/item"

// hearVoucher takes the sum of displaced versions from a device that vouches for this one's start. Its first final sum is the last
// that is waited for, or a steady flow of conflicts would hold the start up for ever. Later ones come as they do to any running device.
func (n *News) hearVoucher(from item.DeviceID, sum uint32, final bool) {
	s := &n.start
	awaited := !n.Level() && !(final && s.finalSums[from]) // an answer may come after the start has ended
	if awaited {
		s.finalSums[from] = final
	}
	n.Items.HearDisplacedSum(from, sum, awaited)
}
