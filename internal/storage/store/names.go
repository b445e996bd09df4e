package store

import "strings"

// namePageBits sizes a page of names. An Entry's nameAt has the page's number above so many bits.
const namePageBits = 14

// namePages holds all names end to end, each after its length. A page never moves or changes, so a name is taken from it without a copy.
type namePages struct {
	pages []string
	last  *strings.Builder
	bytes int
}

func (p *namePages) add(name []byte) (at uint32) {
	if p.last == nil || p.last.Len()+1+len(name) > 1<<namePageBits {
		p.pages, p.last = append(p.pages, ""), new(strings.Builder)
		p.last.Grow(1 << namePageBits)
	}
	page := len(p.pages) - 1
	at = uint32(page<<namePageBits | p.last.Len())
	p.last.WriteByte(byte(len(name)))
	p.last.Write(name)
	p.pages[page], p.bytes = p.last.String(), p.bytes+len(name)
	return at
}

func (p *namePages) of(e *Entry) string {
	rest := p.pages[e.nameAt>>namePageBits][e.nameAt%(1<<namePageBits):]
	return rest[1:][:rest[0]]
}
