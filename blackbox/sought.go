package blackbox

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// soughtBody is a body of one of the record's Sought items. The record has only its digest.
type soughtBody struct {
	item   int
	digest string
	bytes  []byte
}

func (c *client) remember(x *Exchange, body []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(body) > 0 && slices.Contains(c.record.Sought, x.Item) {
		c.sought = append(c.sought, soughtBody{x.Item, x.Content.Digest, body})
	}
}

// fit notes which of the bodies sent so far have the part that a range read got.
func (c *client) fit(x *Exchange, contentRange string, part []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, body := range c.sought {
		if body.item == x.Item && contentRange == fmt.Sprintf("bytes %d-%d/%d", x.From, x.To-1, len(body.bytes)) && bytes.Equal(body.bytes[x.From:x.To], part) {
			x.Fits = append(x.Fits, body.digest)
		}
	}
}

// findBytes looks in every file for a sample of each sought body. A chunk's name does not tell its item, and a bundle may have more than it lists.
func (c *client) findBytes(folders []string) {
	for device, folder := range folders {
		files, _ := os.ReadDir(folder) // listFiles reports that
		for _, file := range files {
			content, _ := os.ReadFile(filepath.Join(folder, file.Name())) // it may be a folder, or just have gone
			for _, body := range c.sought {
				sample := body.bytes[len(body.bytes)/2:][:minChangedBytes]
				if found := [2]int{device, body.item}; slices.Max(sample) > 0 && bytes.Contains(content, sample) {
					c.record.BytesOn = append(c.record.BytesOn, found)
				}
			}
		}
	}
}
