package archive

import (
	"bufio"
	"bytes"
	"errors"
	"io"

	"example.com/cairn/internal/model/item"
)

// ErrOtherIncident means that an export cannot go on from the earlier ones.
var ErrOtherIncident = errors.New("the earlier exports are from another incident")

// Carried is the versions that earlier exports have. What is new is told by them, and not by a time:
// a version that was written long ago may have reached this device only now.
type Carried struct {
	incidentID string
	highest    map[signedItem]item.Version
	accepted   map[string]bool // by the acceptance, which stands for one version and one exporter
}

// signedItem is an item under one key. The far site refuses a revoked key's version, so that outdates no other key's.
type signedItem struct {
	item.Key
	signer [32]byte
}

// incidentOf returns the incident that an export claims to be from, and leaves the file unread.
func incidentOf(file *bufio.Reader) string {
	start, _ := file.Peek(len(magic+format) + 64) // a short file fails when it is read
	line, _, _ := bytes.Cut(start, []byte("\n"))
	return string(line[bytes.LastIndexByte(line, ' ')+1:])
}

// Add reads an export, or several that were joined. A damaged version does not count as carried, nor one that may be.
func (c *Carried) Add(export io.Reader) error {
	file := bufio.NewReader(export)
	if c.highest == nil {
		c.incidentID, c.highest, c.accepted = incidentOf(file), map[signedItem]item.Version{}, map[string]bool{}
	}
	var last *item.Sealed
	var lacking []item.Chunk // of last
	var acceptance []byte
	_, err := readVersions(file, c.incidentID, func(_ int, head versionHead, sealed []byte, intact bool) error {
		switch s, err := item.Parse(sealed); {
		case !intact || !head.summed || err != nil:
			return nil
		case !s.IsChunk():
			last, lacking, acceptance = s, s.List().Chunks, head.acceptance
		case len(lacking) > 0 && item.ChunkOf(s.Body()) == lacking[0]:
			lacking = lacking[1:]
		}
		if last != nil && len(lacking) == 0 {
			id := signedItem{last.Key(), last.PublicKey}
			c.highest[id], c.accepted[string(acceptance)] = max(c.highest[id], last.Version), true
		}
		return nil
	})
	return err
}

// has takes a revoked key's version for carried only with this very exporter's acceptance. The far site may know that another is revoked.
func (c *Carried) has(commit *item.Commit, head versionHead) bool {
	if head.acceptance != nil {
		return c.accepted[string(head.acceptance)]
	}
	return commit.Version <= c.highest[signedItem{commit.Key(), commit.PublicKey}]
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
