package indexload

import (
	"context"
	"encoding/hex"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/agent/publisher"
	"github.com/fedstore/fedstore/internal/content"
	"github.com/fedstore/fedstore/internal/coreclient"
	"github.com/fedstore/fedstore/internal/enrollment"
	"github.com/fedstore/fedstore/internal/errcode"
	"github.com/fedstore/fedstore/internal/identity"
	"github.com/fedstore/fedstore/internal/pb"
	"github.com/fedstore/fedstore/internal/profile"
	"github.com/fedstore/fedstore/internal/transport"
)

const (
	setUpTimeout = 10 * time.Minute
	// firstVersionTime is the Unix time of version 0; each version is one second later.
	firstVersionTime = 1_700_000_000
)

// syntheticPublisher is an agent with one collection of files that exist only in the index. Every
// field of an entry follows from its file's index and version, so any answer can be checked.
type syntheticPublisher struct {
	name         string
	collectionID uint64
	session      *publisher.Session
	// versions holds the latest version that was sent for each file.
	versions []atomic.Uint32
	// sendMutex keeps versions in batch order.
	sendMutex           sync.Mutex
	unacknowledgedCount atomic.Int64
}

func newSyntheticPublisher(name string, fileCount int) *syntheticPublisher {
	return &syntheticPublisher{name: name, versions: make([]atomic.Uint32, fileCount)}
}

func getFilePath(index int) []byte {
	return fmt.Appendf(nil, "instrument-%02d/campaign-%04d/acquisition/frame-%09d.h5", index/1_000_000, index/1000%1000, index)
}

func (p *syntheticPublisher) getFile(index int, version uint32) *pb.FileVersion {
	hash := content.Sum(fmt.Appendf(nil, "%s/%d/%d", p.name, index, version))
	return &pb.FileVersion{
		Path: getFilePath(index), Hash: hash[:], Size: uint64(hash[0])<<16 | uint64(hash[1])<<8, Mode: 0o644,
		MtimeNs: int64(time.Second) * (firstVersionTime + int64(version)),
	}
}

// start enrols the publisher for user and publishes version 0 of its files. Its connection lasts
// until sessionCtx ends.
func (p *syntheticPublisher) start(sessionCtx context.Context, user *profile.Profile, proxy transport.Proxy) error {
	ctx, cancel := context.WithTimeout(sessionCtx, setUpTimeout)
	defer cancel()
	principal := identity.Principal{Site: user.Principal.Site, Role: identity.RoleAgent, Name: p.name}
	credentials, _, err := enrollment.EnrollAgent(ctx, user.Dialer, user.Trust, principal)
	if err != nil {
		return fmt.Errorf("enrol agent %s: %w", p.name, err)
	}
	dialer := transport.NewDialer(credentials, user.Trust, proxy)
	context.AfterFunc(sessionCtx, func() { _ = dialer.Close() })
	service := pb.NewPublishingClient(coreclient.New(dialer, user.Trust, principal.Site))
	registration, err := service.RegisterCollection(ctx, &pb.RegisterCollectionRequest{Name: p.name, Root: []byte("/synthetic")})
	if err != nil {
		return fmt.Errorf("register collection %s: %w", p.name, err)
	}
	p.collectionID = registration.GetCollection().GetId()
	if p.session, _, err = publisher.Begin(ctx, service); err != nil {
		return fmt.Errorf("begin epoch of agent %s: %w", p.name, err)
	}
	go func() { _ = p.session.Run(sessionCtx) }() // Send and Flush return its error.

	var batch publisher.Builder
	for index := range p.versions {
		batch.AddFile(p.getFile(index, 0))
		if batch.IsFull() || index == len(p.versions)-1 {
			if err := p.session.Send(ctx, batch.TakeBatch(p.collectionID), nil); err != nil {
				return err
			}
		}
	}
	_, err = p.session.Flush(ctx)
	return err
}

// changeFiles sends the next version of count files, and records the outcome in changes.
func (p *syntheticPublisher) changeFiles(ctx context.Context, firstIndex, count int, intended time.Time, changes *recorder) {
	ctx, cancel := context.WithDeadline(ctx, intended.Add(requestTimeout))
	defer cancel()
	p.sendMutex.Lock()
	defer p.sendMutex.Unlock()
	var batch publisher.Builder
	for offset := range count {
		index := (firstIndex + offset) % len(p.versions)
		batch.AddFile(p.getFile(index, p.versions[index].Add(1)))
	}
	p.unacknowledgedCount.Add(int64(count))
	finish := func(err error) {
		p.unacknowledgedCount.Add(-int64(count))
		changes.record(intended, count, err)
	}
	if err := p.session.Send(ctx, batch.TakeBatch(p.collectionID), func() { finish(nil) }); err != nil {
		finish(err)
	}
}

// flush waits for the outstanding changes, and records those that stay unacknowledged as errors.
func (p *syntheticPublisher) flush(ctx context.Context, changes *recorder) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	start := time.Now()
	if _, err := p.session.Flush(ctx); err != nil {
		changes.record(start, int(p.unacknowledgedCount.Load()), err)
	}
}

// lookUpFile returns errcode.Corrupt unless the answer is exactly a version that was sent.
func (p *syntheticPublisher) lookUpFile(ctx context.Context, user *client.Client, index int) error {
	actual, _, err := user.Stat(ctx, client.Target{Name: p.name, Path: string(getFilePath(index))})
	if err != nil {
		return err
	}
	version := uint32(actual.ModificationTime.Unix() - firstVersionTime)
	expected := p.getFile(index, version)
	if version > p.versions[index].Load() || actual.Hash != hex.EncodeToString(expected.GetHash()) || actual.Size != expected.GetSize() {
		return errcode.New(errcode.Corrupt, "lookup of %s:%s returned a version that was never sent: %+v", p.name, expected.GetPath(), actual)
	}
	return nil
}
