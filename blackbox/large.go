package blackbox

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// largeBody is one that a write has sent. The record has only its digest.
type largeBody struct {
	item   int
	digest string
	bytes  []byte
}

// fit notes which of the bodies sent so far have the part that a range read got.
func (c *client) fit(x *Exchange, contentRange string, part []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, body := range c.large {
		if body.item == x.Item && contentRange == fmt.Sprintf("bytes %d-%d/%d", x.From, x.To-1, len(body.bytes)) && bytes.Equal(body.bytes[x.From:x.To], part) {
			x.Fits = append(x.Fits, body.digest)
		}
	}
}

// findLarge looks in every file for a sample of each large body, since a chunk's name does not tell its item.
func (c *client) findLarge(folders []string) {
	for device, folder := range folders {
		files, _ := os.ReadDir(folder) // listFiles reports that
		for _, file := range files {
			content, _ := os.ReadFile(filepath.Join(folder, file.Name())) // it may be a folder, or just have gone
			for _, body := range c.large {
				sample := body.bytes[len(body.bytes)/2:][:minChangedBytes]
				if found := [2]int{device, body.item}; slices.Max(sample) > 0 && bytes.Contains(content, sample) {
					c.record.LargeOn = append(c.record.LargeOn, found)
				}
			}
		}
	}
}
