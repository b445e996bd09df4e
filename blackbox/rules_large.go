package blackbox

import (
	"net/http"
	"slices"
)

// checkRanges: a part has the bytes, the offset and the whole size of the version that it names.
func (c *checker) checkRanges(s *story) {
	for _, x := range s.reads {
		if w := s.versions[x.Version].write; x.Status == http.StatusPartialContent {
			c.hold("blend", len(x.Fits) > 0 && (w == nil || slices.Contains(x.Fits, w.tries[0].Content.Digest)), x, "fits", x.Fits, "and is of", w)
		}
	}
}

// checkChunks: after the calm, no disk has bytes of a deleted large body. An owner that has lost a disk may have displaced one.
func (c *checker) checkChunks(s *story) {
	if s.Bytes <= maxBodyBytes || s.top == nil || !s.top.deleted || c.lostDisk(s.Owner, 0, never) {
		return
	}
	for device := range c.Devices {
		c.hold("chunks-left", !slices.Contains(c.BytesOn, [2]int{device, s.number}), "device", device, "has bytes from before", s.top)
	}
}

// checkErasure: nor has any file those of a deleted small body, unless that device keeps a displaced version, which not-erased judges.
func (c *checker) checkErasure(s *story) {
	if s.Bytes > maxBodyBytes || s.top == nil || !s.top.deleted || !slices.Contains(c.Sought, s.number) {
		return
	}
	for device := range c.Devices {
		if !slices.ContainsFunc(c.Files, func(f File) bool { return f.Device == device && f.Item == s.number && f.Role == "displaced" }) {
			c.hold("bytes-left", !slices.Contains(c.BytesOn, [2]int{device, s.number}), "device", device, "has bytes from before", s.top)
		}
	}
}
