package indexload

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"
)

const (
	// changesPerBatch is the size of an agent's report of a small edit.
	changesPerBatch = 25
	// maxOutstandingLookups bounds memory in an outage; further arrivals count as errors.
	maxOutstandingLookups = 200_000
)

// scheduleArrivals calls arrive with the intended time of each of rate arrivals per second. It
// never skips an arrival for being late.
func scheduleArrivals(ctx context.Context, stop <-chan struct{}, rate float64, arrive func(intended time.Time, offset time.Duration)) {
	start := time.Now()
	for count := 0.0; rate > 0; count++ {
		offset := time.Duration(count / rate * float64(time.Second))
		time.Sleep(offset - time.Since(start))
		select {
		case <-stop:
			return
		case <-ctx.Done():
			return
		default:
			arrive(start.Add(offset), offset)
		}
	}
}

// selector picks a site uniformly, and a publisher and a file with Zipf popularity.
type selector struct {
	load              *Load
	random            *rand.Rand
	publishers, files *rand.Zipf
}

func (l *Load) newSelector() *selector {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	first := l.allSites[0].publishers
	return &selector{
		load: l, random: random,
		publishers: rand.NewZipf(random, zipfExponent, 1, uint64(len(first)-1)),
		files:      rand.NewZipf(random, zipfExponent, 1, uint64(len(first[0].versions)-1)),
	}
}

func (s *selector) selectFile() (*siteLoad, *syntheticPublisher, int) {
	sites := *s.load.activeSites.Load()
	site := sites[s.random.IntN(len(sites))]
	return site, site.publishers[int(s.publishers.Uint64())%len(site.publishers)], int(s.files.Uint64())
}

func (l *Load) generateLookups(ctx context.Context, stop <-chan struct{}) {
	selector := l.newSelector()
	outstanding := make(chan struct{}, maxOutstandingLookups)
	scheduleArrivals(ctx, stop, float64(l.options.LookupRate), func(intended time.Time, _ time.Duration) {
		site, publisher, fileIndex := selector.selectFile()
		select {
		case outstanding <- struct{}{}:
			l.requests.Go(func() {
				l.lookups.record(intended, 1, publisher.lookUpFile(ctx, site.client, fileIndex))
				<-outstanding
			})
		default:
			l.lookups.record(intended, 1, errors.New("too many lookups are outstanding"))
		}
	})
}

func (l *Load) generateChanges(ctx context.Context, stop <-chan struct{}) {
	selector := l.newSelector()
	batchSize := min(changesPerBatch, len(l.allSites[0].publishers[0].versions))
	scheduleArrivals(ctx, stop, float64(l.options.ChangeRate)/float64(batchSize), func(intended time.Time, offset time.Duration) {
		if burst := l.options.BurstDuration; burst == 0 || offset/burst%2 == 0 {
			_, publisher, firstFile := selector.selectFile()
			l.requests.Go(func() { publisher.changeFiles(ctx, firstFile, batchSize, intended, l.changes) })
		}
	})
}
