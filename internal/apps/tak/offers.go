package tak

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/device/nap"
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
// It makes the package its own, if it has only another's copy.
func (s *Server) markOffer(ctx context.Context, c *session, e event) error {
	hash := strings.ToLower(e.Find("detail/fileshare", "sha256"))
	copies, err := s.copiesOf(ctx, hash)
	if errors.Is(err, errUnknownPackage) && (s.Packages == nil || c.conn == nil || e.Find("detail/fileshare", "senderUrl") != s.packageURL(c.conn.LocalAddr(), hash)) {
		return nil
	} else if err != nil {
		return err
	}
	if copies[0].Held && !slices.ContainsFunc(copies, s.owns) {
		body, err := s.readPackage(ctx, hash)
		if err == nil {
			err = s.writePackage(ctx, copies[0].file, body)
		}
		if err != nil {
			return err
		}
	}
	e.Detail(offerTag).CreateAttr("sha256", hash)
	return nil
}

// offered returns the hash of the package that a marked offer names, or "".
func (e *entry) offered() string { return e.Find("detail/"+offerTag, "sha256") }

// receiptOf returns a client's answer to an offer, on any device.
func (s *Server) receiptOf(c *session, offer *entry) view {
	names := c.knownAs()
	if len(names) == 0 {
		return view{}
	}
	return s.shared.view(keyOf(cot.ReceiptSubject(offer.Find("detail/ackrequest", "uid"), names[0])), anybody)
}

// hasReceived reports whether a client has said that it has an offer's package.
func (s *Server) hasReceived(c *session, offer *entry) bool {
	receipt := s.receiptOf(c, offer).shown
	return receipt != nil && receipt.Find("detail/ackresponse", "success") == "true"
}

// awaitsReceipt holds for a while after the news of an answer that has not come.
func (s *Server) awaitsReceipt(c *session, offer *entry) bool {
	receipt := s.receiptOf(c, offer)
	return receipt.isOutdated() && time.Since(receipt.changed) < s.patience
}

// needs reports whether an offer stands, and the client has not confirmed it.
func (s *Server) needs(c *session, offer *entry) bool {
	shown := s.shared.view(keyOf(offer.subject), c.knownAs()).shown
	return shown != nil && shown.word.Says == offer.word.Says && !s.hasReceived(c, offer)
}

var errNotYet = errors.New("it is on its way")

// offerIfHere fails if the offer has to wait for its package, or for a receipt that is known of.
func (s *Server) offerIfHere(ctx context.Context, c *session, e *entry) error {
	if !s.needs(c, e) {
		return nil
	}
	if s.awaitsReceipt(c, e) {
		return errNotYet
	}
	if copies, err := s.copiesOf(ctx, e.offered()); err != nil || !copies[0].Held {
		return cmp.Or(err, errNotYet)
	}
	c.sendOffer(e)
	return nil
}

func (c *session) sendOffer(e *entry) {
	here := *e
	here.event = e.Clone()
	here.DropDetails(offerTag)
	here.Detail("fileshare").CreateAttr("senderUrl", c.server.packageURL(c.conn.LocalAddr(), e.offered()))
	c.send(c.itsClock().served(&here, time.Time{}))
}

// offer returns once the client has been sent the offer, or needs it no more.
func (s *Server) offer(ctx context.Context, c *session, e *entry) {
	told := false
	for pause := retryAfter; s.offerIfHere(ctx, c, e) != nil; pause = min(2*pause, longestPause) {
		err := s.fetchPackage(ctx, e.offered())
		if err == nil && !s.awaitsReceipt(c, e) {
			if s.needs(c, e) { // the fetch may have been long, and the cache need not keep what it has brought
				c.sendOffer(e)
			}
			return
		}
		if !told && err != nil && time.Since(e.made) >= s.patience { // its id is the same in every session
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
