package store

import "strings"

// namePageBits sizes a page of names. An Entry's nameAt has the page's number above so many bits.
const namePageBits = 14

// namePages holds all names, end to end. A page never moves or changes, so a name is taken from it without a copy.
type namePages struct {
	pages []string
	last  *strings.Builder
	bytes int
}

func (p *namePages) add(name []byte) (at uint32) {
	if p.last == nil || p.last.Len()+len(name) >= 1<<namePageBits {
		p.pages, p.last = append(p.pages, ""), new(strings.Builder)
		p.last.Grow(1 << namePageBits)
	}
	page := len(p.pages) - 1
	at = uint32(page<<namePageBits | p.last.Len())
	p.last.Write(name)
	p.pages[page], p.bytes = p.last.String(), p.bytes+len(name)
	return at
}

func (p *namePages) of(e *Entry) string {
	return p.pages[e.nameAt>>namePageBits][e.nameAt%(1<<namePageBits):][:e.nameBytes]
}
