package chaos

import (
	"context"
	"math/rand/v2"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/dev/sim"
)

const (
	// stripeSize is the largest payload in docs/design/fragments.md. Proofs and tags take under 2 MiB of it.
	stripeSize     = 1 << 30
	boundaryMargin = 2 << 20
	largeFileSize  = stripeSize + 3*boundaryMargin
	largePath      = "large" + dataSuffix
)

// hasLargeFile reports whether one more owner has a file that spans two stripes.
func (c *campaign) hasLargeFile() bool { return c.seed%5 == 0 }

// largePublisher protects its file during the set-up for an even seed, and under faults for an odd one.
type largePublisher struct {
	*publisher
	isProtected bool
}

func (c *campaign) createLargePublisher(ctx context.Context) error {
	owner := &largePublisher{publisher: c.addPublisher(c.sites[largeRoleIndex], "large", largeFileSize)}
	c.largePublisher = owner
	if err := owner.editFile(largePath, false); err != nil {
		return err
	}
	if err := sim.RetryUntilSuccess(ctx, func() error { return owner.publishDirectory(ctx) }); err != nil || c.seed%2 == 1 {
		return err
	}
	return sim.RetryUntilSuccess(ctx, func() error { return owner.protectOnce(ctx) })
}

func (l *largePublisher) protectOnce(ctx context.Context) (err error) {
	if !l.isProtected {
		err = l.protectFiles(ctx, largePath)
		l.isProtected = err == nil
	}
	return err
}

// readAcrossStripes reads a range that contains the end of the first stripe.
func (l *largePublisher) readAcrossStripes(ctx context.Context, random *rand.Rand, source client.Source) error {
	file, err := l.resolveFile(ctx, l.site, client.Target{Name: l.collection, Path: largePath}, source)
	if err != nil {
		return err
	}
	offset := stripeSize - boundaryMargin - random.Uint64N(boundaryMargin)
	return l.readFile(ctx, file, offset, stripeSize-offset+random.Uint64N(boundaryMargin))
}

func (l *largePublisher) runRound(ctx context.Context, random *rand.Rand) error {
	if err := l.protectOnce(ctx); err != nil {
		return err
	}
	return l.readAcrossStripes(ctx, random, drawItem(random, []client.Source{client.SourceDurable, client.SourceDurable, client.SourceAuto}))
}
