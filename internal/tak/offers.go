package tak

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"example.com/cairn/internal/cot"
	"example.com/cairn/internal/nap"
)

// An offer is the event that tells clients to fetch a data package. They try at once, and soon give up for good.
// So each device first fetches the package, however long a split lasts, and then offers it under its own address.
const (
	// offerTag marks an offer whose package is an item. Any other names an address that is no concern of Cairn's.
	offerTag = "__cairn_package"
	// longestPause is between two tries at a package that is out of reach.
	longestPause = 30 * time.Second
)

// markOffer is done by the sender's device, which alone can tell: elsewhere an offer may come ahead of the news of its package.
func (s *Server) markOffer(ctx context.Context, e event) error {
	hash := strings.ToLower(e.Find("detail/fileshare", "sha256"))
	if _, err := s.copiesOf(ctx, hash); errors.Is(err, errUnknownPackage) {
		return nil
	} else if err != nil {
		return err
	}
	e.Detail(offerTag).CreateAttr("sha256", hash)
	return nil
}

// offered returns the hash of the package that a marked offer names, or "".
func (e *entry) offered() string { return e.Find("detail/"+offerTag, "sha256") }

// hasReceived reports whether a client has said, on any device, that it has an offer's package.
func (s *Server) hasReceived(c *session, offer *entry) bool {
	names := c.knownAs()
	if len(names) == 0 {
		return false
	}
	receipt := s.shared.stands(cot.ReceiptSubject(offer.Find("detail/ackrequest", "uid"), names[0]))
	return receipt != nil && receipt.Find("detail/ackresponse", "success") == "true"
}

// offer returns once the client has been sent the offer, or needs it no more.
func (s *Server) offer(ctx context.Context, c *session, e *entry) {
	told := false
	stands := func() bool {
		shown := s.shared.view(keyOf(e.subject), c.knownAs()).shown
		return shown != nil && shown.word.Says == e.word.Says
	}
	for pause := retryAfter; stands() && !s.hasReceived(c, e); pause = min(2*pause, longestPause) {
		err := s.fetchPackage(ctx, e.offered())
		if err == nil {
			here := *e
			here.event = e.Clone()
			here.DropDetails(offerTag)
			here.Detail("fileshare").CreateAttr("senderUrl", s.packageURL(c.conn.LocalAddr(), e.offered()))
			c.send(c.itsClock().served(&here, time.Time{}))
			return
		}
		if !told && time.Since(e.made) >= s.patience { // its id is the same in every session
			told = true
			c.tell(notice("late-"+e.Get("uid"), fmt.Sprintf("The package %.80q from %.40q has not come yet. You get it when it has. Cause: %.300v",
				e.Find("detail/fileshare", "filename"), e.Find("detail/fileshare", "senderCallsign"), err)))
		}
		if !nap.For(ctx, pause) {
			return
		}
	}
}

func (s *Server) fetchPackage(ctx context.Context, hash string) error {
	if copies, err := s.copiesOf(ctx, hash); err != nil || copies[0].Held {
		return err
	}
	if err := s.fetching.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.fetching.Release(1)
	_, err := s.readPackage(ctx, hash)
	return err
}
