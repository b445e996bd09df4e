package archive

import (
	"bufio"
	"bytes"
	"errors"
	"io"

	"example.com/cairn/internal/item"
)

// ErrOtherIncident means that an export cannot go on from the earlier ones.
var ErrOtherIncident = errors.New("the earlier exports are from another incident")

// Carried is the versions that earlier exports have. What is new is told by them, and not by a time:
// a version that was written long ago may have reached this device only now.
type Carried struct {
	incidentID string
	highest    map[item.Key]item.Version
	accepted   map[item.Key]item.Version // the highest that has its exporter's acceptance
}

// incidentOf returns the incident that an export claims to be from, and leaves the file unread.
func incidentOf(file *bufio.Reader) string {
	start, _ := file.Peek(len(magic+format) + 64) // a short file fails when it is read
	line, _, _ := bytes.Cut(start, []byte("\n"))
	return string(line[bytes.LastIndexByte(line, ' ')+1:])
}

// Add reads an export, or several that were joined. A damaged version does not count as carried.
func (c *Carried) Add(export io.Reader) error {
	file := bufio.NewReader(export)
	if c.highest == nil {
		c.incidentID, c.highest, c.accepted = incidentOf(file), map[item.Key]item.Version{}, map[item.Key]item.Version{}
	}
	var last *item.Sealed
	var lacking []item.Chunk // of last
	accepted := false
	_, err := readVersions(file, c.incidentID, func(_ int, head versionHead, sealed []byte, intact bool) error {
		switch s, err := item.Parse(sealed); {
		case !intact || err != nil:
			return nil
		case !s.IsChunk():
			last, lacking, accepted = s, s.List().Chunks, head.acceptance != nil
		case len(lacking) > 0 && item.ChunkOf(s.Body()) == lacking[0]:
			lacking = lacking[1:]
		}
		if last != nil && len(lacking) == 0 {
			c.highest[last.Key()] = max(c.highest[last.Key()], last.Version)
			if accepted {
				c.accepted[last.Key()] = max(c.accepted[last.Key()], last.Version)
			}
		}
		return nil
	})
	return err
}

// has is false for a version that was carried before its key was revoked, since the far site may have heard of that first.
func (c *Carried) has(commit *item.Commit, head versionHead) bool {
	key := commit.Key()
	return commit.Version < c.highest[key] || commit.Version == c.highest[key] && (head.acceptance == nil || commit.Version == c.accepted[key])
}

// Omit copies one export without the versions that are carried, or outdated by one that is. It notes in the copy how many those are.
func (c *Carried) Omit(w io.Writer, export io.Reader) error {
	file, omitted, omits := bufio.NewReader(export), 0, false
	if id := incidentOf(file); id != c.incidentID && id != "" {
		return ErrOtherIncident
	}
	if err := writeFirstLine(w, c.incidentID); err != nil {
		return err
	}
	contents, err := readVersions(file, c.incidentID, func(_ int, head versionHead, sealed []byte, intact bool) error {
		commit, _, err := item.ParseHead(sealed)
		if !intact || err != nil {
			return errDamaged
		}
		if !commit.IsChunk() { // chunks go with their list
			if omits = c.has(commit, head); omits {
				omitted++
			}
		}
		if omits {
			return nil
		}
		return writeVersion(w, head, sealed)
	})
	if err != nil {
		return err
	}
	for _, gaps := range contents.Gaps {
		gaps.Carried = omitted
		if err := writeGaps(w, gaps); err != nil {
			return err
		}
	}
	return writeEnd(w)
}
