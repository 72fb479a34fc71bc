package keyclient

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// answerValidity is how long an answer counts as evidence that its holder is up.
	answerValidity = 10 * time.Second
	// A holder is asked last for this long after a failed or stalled call, or a wrong partial.
	failurePenalty      = 30 * time.Second
	wrongPartialPenalty = time.Hour
)

// holderStatus is what a client has observed of one holder. holderTable.mutex guards its fields.
type holderStatus struct {
	callCount    int // calls in progress
	lastAnswer   time.Time
	penaltyUntil time.Time
}

// candidate is a holder in one epoch.
type candidate struct {
	shareIndex uint32
	// site has only a name if the directory lacks it.
	site    *pb.Site
	status  *holderStatus
	askedAt time.Time
}

type holderTable struct {
	mutex    sync.Mutex
	statuses map[string]*holderStatus
}

// getCandidates returns the holders of epoch in random order, which spreads readers over them.
func (t *holderTable) getCandidates(epoch *pb.KeyEpoch, directory *pb.Directory) []*candidate {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.statuses == nil {
		t.statuses = map[string]*holderStatus{}
	}
	var candidates []*candidate
	for _, holder := range epoch.GetHolders() {
		name := holder.GetSite()
		if t.statuses[name] == nil {
			t.statuses[name] = new(holderStatus)
		}
		site := &pb.Site{Name: name, State: pb.SiteState_SITE_STATE_UNREACHABLE}
		if index := slices.IndexFunc(directory.GetSites(), func(site *pb.Site) bool { return site.GetName() == name }); index >= 0 {
			site = directory.GetSites()[index]
		}
		candidates = append(candidates, &candidate{shareIndex: holder.GetShareIndex(), site: site, status: t.statuses[name]})
	}
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	return candidates
}

// takeBest removes the best of candidates, which must not be empty, and counts a call to it. It
// also reports whether that holder answered recently.
func (t *holderTable) takeBest(candidates *[]*candidate) (best *candidate, answeredRecently bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	hasAnswered := func(c *candidate) bool { return now.Sub(c.status.lastAnswer) < answerValidity }
	isSuspect := func(c *candidate) bool {
		state := c.site.GetState()
		return now.Before(c.status.penaltyUntil) || state != pb.SiteState_SITE_STATE_UP && state != pb.SiteState_SITE_STATE_DRAINING
	}
	best = slices.MinFunc(*candidates, func(a, b *candidate) int {
		return cmp.Or(compareFlags(isSuspect(a), isSuspect(b)), cmp.Compare(a.status.callCount, b.status.callCount),
			compareFlags(!hasAnswered(a), !hasAnswered(b)))
	})
	*candidates = slices.DeleteFunc(*candidates, func(c *candidate) bool { return c == best })
	best.status.callCount++
	best.askedAt = now
	return best, hasAnswered(best)
}

// compareFlags orders false before true.
func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	default:
		return 1
	}
}

// finishCall records the end of a call that takeBest counted.
func (t *holderTable) finishCall(holder *candidate, answered bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	holder.status.callCount--
	if answered {
		holder.status.lastAnswer = time.Now()
	}
}

func (t *holderTable) getLastAnswer(holder *candidate) time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return holder.status.lastAnswer
}

func (t *holderTable) addPenalty(holder *candidate, duration time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if until := time.Now().Add(duration); until.After(holder.status.penaltyUntil) {
		holder.status.penaltyUntil = until
	}
}
