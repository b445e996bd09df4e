package api

import (
	"bytes"
	"mime"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/breather"
	"example.com/cairn/internal/model/item"
)

const (
	// maxSearchedBytes is more than a person types. Larger bodies are files, and a budget full of those takes seconds to read.
	maxSearchedBytes = 32_000
	// The texts that are kept in memory may have this many bytes, and each counts as at least leastTextBytes. The rest are read every time.
	maxKeptTextBytes, leastTextBytes = 8_000_000, 100
)

// texts remembers the folded bodies that have been searched, since the page asks again with every letter and every refresh.
type texts struct {
	mu    sync.Mutex
	of    map[item.Key]foldedText
	bytes int
}

type foldedText struct {
	version item.Version
	text    string
}

// search lists a page. With inText, the query's words may also be in a caption, or in a body that is held here.
// It counts the items on its way that only their unread bodies could have matched.
func (s *Server) search(r request, query core.Query, inText bool) (found core.Page, unsearched int) {
	words, limit := strings.Fields(item.Fold(query.Contains)), query.Limit
	if item.IsPackageMark(query.Prefix) { // a TAK client knows a package only by its hash, so this stands for a read
		awaitRecall(r.Context(), sitesWait, func() core.Recall { return s.device.RecallPackage(query.Prefix) })
	}
	if !inText || len(words) == 0 {
		s.awaitSites(r.Context(), query, sitesWait)
		return s.device.List(query), 0
	}
	query.Contains, query.Limit = "", core.MaxPage
	s.awaitSites(r.Context(), query, sitesWait)
	page := s.device.List(query)
	found = core.Page{Coverage: page.Coverage, Cursor: page.Cursor, Unplaced: page.Unplaced}
	for {
		work := breather.New()
		for _, l := range page.Items {
			work.Breathe()
			lacking := notIn(words, item.Fold(l.Owner+"/"+l.Name+" "+caption(l.Type)))
			if len(lacking) > 0 && l.Bytes > 0 && !strings.HasPrefix(item.MediaType(l.Type), "image/") {
				text, read := s.textOf(l)
				if lacking = notIn(lacking, text); !read {
					unsearched++
				}
			}
			if len(lacking) > 0 {
				continue
			}
			if found.More = len(found.Items) == limit; found.More {
				return found, unsearched
			}
			found.Items = append(found.Items, l)
		}
		if !page.More || r.Context().Err() != nil {
			return found, unsearched
		}
		last := page.Items[len(page.Items)-1]
		query.AfterOwner, query.AfterName, query.AfterM = last.Owner, last.Name, last.DistanceM
		page = s.device.List(query)
		found.Coverage = found.And(page.Coverage)
	}
}

func notIn(words []string, text string) []string {
	return slices.DeleteFunc(slices.Clone(words), func(word string) bool { return strings.Contains(text, word) })
}

func caption(storedType string) string {
	if !strings.Contains(storedType, ";") { // whole catalogs come by here
		return ""
	}
	_, parameters, _ := mime.ParseMediaType(item.MediaType(storedType)) // one that is malformed has none
	return parameters["caption"]
}

// textOf returns a body as a search compares it. One that is no text has no words.
func (s *Server) textOf(l core.Listed) (text string, read bool) {
	if l.Held != l.Version || l.Bytes > maxSearchedBytes {
		return "", false
	}
	key := item.KeyOf(l.Owner, l.Name)
	if kept := s.texts.get(key); kept.version == l.Version {
		return kept.text, true
	}
	sealed, _, held := s.device.Export(l.Owner, l.Name) // unlike a read, it does not count as demand
	if !held || sealed.Version != l.Version {
		return "", false
	}
	if body := sealed.Body(); strings.HasPrefix(item.MediaType(l.Type), "text/") || utf8.Valid(body) {
		text = item.Fold(string(bytes.ToValidUTF8(body, []byte(" "))))
	}
	s.texts.keep(key, foldedText{l.Version, text})
	return text, true
}

func (t *texts) get(key item.Key) foldedText {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.of[key]
}

func (t *texts) keep(key item.Key, folded foldedText) {
	t.mu.Lock()
	defer t.mu.Unlock()
	total := t.bytes + max(len(folded.text), leastTextBytes)
	if old, replaces := t.of[key]; replaces {
		total -= max(len(old.text), leastTextBytes)
	}
	if total > maxKeptTextBytes {
		return
	}
	if t.of == nil {
		t.of = map[item.Key]foldedText{}
	}
	t.of[key], t.bytes = folded, total
}
