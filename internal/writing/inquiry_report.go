package writing

import (
	"slices"
	"time"

	"example.com/cairn/internal/history"
	"example.com/cairn/internal/holding"
	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

const questionsPerInquiry, namesPerMessage = 8, 48

const leftUnit = 100 * time.Millisecond

// inquiryReport is the one message of an inquiry.
type inquiryReport struct {
	left      time.Duration // until it ends everywhere
	questions []Question
	found     []history.Entry
	members   []participant   // its sender, and those for whom that vouches
	claimed   []item.DeviceID // are called until they answer, so that others need not call them
	called    []item.DeviceID
}

func (r inquiryReport) append(w wire.Writer) wire.Writer {
	w.Uint(uint64(r.left / leftUnit))
	w.Uint(uint64(len(r.questions)))
	for n, asked := range r.questions {
		w.Fixed(uint64(asked.Key), 8)
		w.Fixed(uint64(asked.mark), 8)
		if holding.WriteVersion(&w, r.found[n].Version); r.found[n].Version != 0 {
			holding.WriteVersion(&w, r.found[n].Parent)
		}
	}
	w.Uint(uint64(len(r.members)))
	for _, m := range r.members {
		w.Fixed(uint64(m.id), 4)
		w.Fixed(uint64(m.parent), 4)
		w.Byte(byte(m.part))
	}
	w.Uint(uint64(len(r.claimed)))
	for _, id := range slices.Concat(r.claimed, r.called) {
		w.Fixed(uint64(id), 4)
	}
	return w
}

func readInquiryReport(r *wire.Reader) (report inquiryReport) {
	report.left = time.Duration(r.Uint(uint64(InquireFor/leftUnit))) * leftUnit
	for range r.Uint(questionsPerInquiry) {
		asked := Question{holding.VersionID{Key: item.Key(r.Fixed(8))}, item.Mark(r.Fixed(8))}
		e := history.Entry{Version: holding.ReadVersion(r)}
		if e.Version != 0 {
			e.Parent, e.Mark = holding.ReadVersion(r), asked.mark
		}
		report.questions, report.found = append(report.questions, asked), append(report.found, e)
	}
	for range r.Uint(1 + namesPerMessage) {
		report.members = append(report.members, participant{item.DeviceID(r.Fixed(4)), item.DeviceID(r.Fixed(4)), part(r.Uint(uint64(broken)))})
	}
	for range r.Uint(namesPerMessage) {
		report.claimed = append(report.claimed, item.DeviceID(r.Fixed(4)))
	}
	for r.More() {
		report.called = append(report.called, item.DeviceID(r.Fixed(4)))
	}
	return report
}
