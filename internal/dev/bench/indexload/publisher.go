package indexload

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/dev/bench/traffic"
	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/network/coreclient"
	"github.com/fedstore/fedstore/internal/network/enrollment"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/relay"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/agent/publisher"
)

// firstVersionTime is the Unix time of version 0; each version is one second later.
const firstVersionTime = 1_700_000_000

// syntheticPublisher is an agent with one collection of files that exist only in the index. It keeps
// the connections of a real agent. Every field of an entry follows from its file's index and
// version, so any answer can be checked.
type syntheticPublisher struct {
	// sessionCtx ends the connections.
	sessionCtx     context.Context
	requestTimeout time.Duration
	name           string
	owner          *siteLoad
	credentials    *identity.Credentials
	collection     *pb.Collection
	// versions holds the latest version that was sent for each file.
	versions []atomic.Uint32

	// sendMutex keeps versions in batch order, and guards the next two fields.
	sendMutex  sync.Mutex
	session    *publisher.Session
	disconnect context.CancelFunc
}

func (l *Load) newPublisher(owner *siteLoad, suffix string, fileCount int) *syntheticPublisher {
	return &syntheticPublisher{
		sessionCtx: l.sessionCtx, requestTimeout: l.options.RequestTimeout,
		name: l.namePrefix + suffix, owner: owner, versions: make([]atomic.Uint32, fileCount),
	}
}

func (p *syntheticPublisher) getFile(fileIndex int, version uint32) *pb.FileVersion {
	seed := append(make([]byte, 0, 64), p.name...)
	hash := content.Sum(binary.BigEndian.AppendUint64(seed, uint64(fileIndex)<<32|uint64(version)))
	// Sizes and nanoseconds are random, as those of real files are to a compressor.
	return &pb.FileVersion{
		Path: traffic.GetFilePath(fileIndex), Hash: hash[:], Size: uint64(binary.BigEndian.Uint32(hash[:]) >> 7), Mode: 0o644,
		MtimeNs: int64(time.Second)*(firstVersionTime+int64(version)) + int64(binary.BigEndian.Uint32(hash[4:])%1e9),
	}
}

// enrollAgent creates the agent and its collection, and connects.
func (p *syntheticPublisher) enrollAgent(ctx context.Context) (err error) {
	user := p.owner.profile
	subject := principal.Principal{Site: user.Principal.Site, Role: principal.RoleAgent, Name: p.name}
	p.credentials, _, err = enrollment.EnrollNode(ctx, user.Dialer, user.Trust, subject, identity.NewKey(), true)
	if err != nil {
		return fmt.Errorf("enrol agent %s: %w", p.name, err)
	}
	service, err := p.connectAgent(ctx)
	if err != nil {
		return err
	}
	registration, err := service.RegisterCollection(ctx, &pb.RegisterCollectionRequest{Name: p.name, Root: []byte("/synthetic")})
	if err != nil {
		return fmt.Errorf("register collection %s: %w", p.name, err)
	}
	p.collection = registration.GetCollection()
	return nil
}

// connectAgent does what an agent does when it starts: it connects to its gateways, follows the
// registry and begins an epoch. Once the publisher is in use, it requires p.sendMutex.
func (p *syntheticPublisher) connectAgent(ctx context.Context) (pb.PublishingClient, error) {
	user := p.owner.profile
	dialer := transport.NewDialer(p.credentials, user.Trust, user.Dialer.GetProxy())
	listener := relay.Listen(dialer, user.Trust, p.owner.name, slog.New(slog.DiscardHandler))
	connectionCtx, disconnect := context.WithCancel(p.sessionCtx)
	p.disconnect = disconnect
	context.AfterFunc(connectionCtx, func() { _, _ = listener.Close(), dialer.Close() })
	core := coreclient.New(dialer, user.Trust, p.owner.name)
	go core.WatchRegistry(connectionCtx)
	service := pb.NewPublishingClient(core)
	session, _, err := publisher.Begin(ctx, service)
	if err != nil {
		return nil, fmt.Errorf("connect agent %s: %w", p.name, err)
	}
	p.session = session
	go func() { _ = session.Run(connectionCtx) }() // Send and Flush return its error.
	return service, nil
}

// reconnectAgent replaces all connections, after the batches in flight have been committed.
func (p *syntheticPublisher) reconnectAgent(ctx context.Context) error {
	p.sendMutex.Lock()
	defer p.sendMutex.Unlock()
	if _, err := p.session.Flush(ctx); err != nil {
		return err
	}
	p.disconnect()
	_, err := p.connectAgent(ctx)
	return err
}

// publishAllFiles sends version 0 of every file, and returns once the owner's site shows the last.
func (p *syntheticPublisher) publishAllFiles(ctx context.Context) error {
	var batch publisher.Builder
	for fileIndex := range p.versions {
		batch.AddFile(p.getFile(fileIndex, 0))
		if batch.IsFull() || fileIndex == len(p.versions)-1 {
			if err := p.session.Send(ctx, batch.TakeBatch(p.collection.Id), nil); err != nil {
				return err
			}
		}
	}
	if _, err := p.session.Flush(ctx); err != nil {
		return err
	}
	return sim.RetryUntilSuccess(ctx, func() error {
		_, err := p.lookUpFile(ctx, p.owner.client, len(p.versions)-1)
		return err
	})
}

// changeFiles commits the next version of fileCount files, and returns that of the first.
func (p *syntheticPublisher) changeFiles(ctx context.Context, firstIndex, fileCount int) (uint32, error) {
	ctx, cancel := context.WithTimeout(ctx, p.requestTimeout)
	defer cancel()
	var batch publisher.Builder
	acknowledged := make(chan struct{})
	p.sendMutex.Lock()
	for offset := range fileCount {
		fileIndex := (firstIndex + offset) % len(p.versions)
		batch.AddFile(p.getFile(fileIndex, p.versions[fileIndex].Add(1)))
	}
	version := p.versions[firstIndex].Load()
	// A batch that has versions must be queued however long that takes, or verification would fail.
	err := p.session.Send(p.sessionCtx, batch.TakeBatch(p.collection.Id), func() { close(acknowledged) })
	p.sendMutex.Unlock()
	if err != nil {
		return 0, err
	}
	select {
	case <-acknowledged:
		return version, nil
	case <-ctx.Done():
		return 0, fmt.Errorf("wait for a batch of %s: %w", p.name, ctx.Err())
	}
}

// checkEntry returns the version of a file, or errcode.Corrupt unless that was sent exactly so.
func (p *syntheticPublisher) checkEntry(fileIndex int, actual client.Entry) (uint32, error) {
	version := uint32(actual.ModificationTime.Unix() - firstVersionTime)
	expected := p.getFile(fileIndex, version)
	if version > p.versions[fileIndex].Load() || actual.Hash != hex.EncodeToString(expected.Hash) || actual.Size != expected.Size {
		return 0, errcode.New(errcode.Corrupt, "%s:%s has a version that was never sent: %+v", p.name, expected.Path, actual)
	}
	return version, nil
}

func (p *syntheticPublisher) lookUpFile(ctx context.Context, user *client.Client, fileIndex int) (uint32, error) {
	actual, _, err := user.Stat(ctx, client.Target{Name: p.name, Path: string(traffic.GetFilePath(fileIndex))})
	if err != nil {
		return 0, err
	}
	return p.checkEntry(fileIndex, actual)
}

// verifyListing checks that name, which is the collection or a project of it, has exactly the last
// version of every file.
func (p *syntheticPublisher) verifyListing(ctx context.Context, user *client.Client, name string) error {
	fileIndex := 0
	for entry, err := range user.List(ctx, client.Target{Name: name}, client.ListOptions{Recursive: true, Linearizable: true}) {
		if err != nil {
			return err
		}
		if fileIndex < len(p.versions) {
			version, err := p.checkEntry(fileIndex, entry)
			if expected := p.versions[fileIndex].Load(); err == nil && version != expected {
				err = errcode.New(errcode.Corrupt, "%s:%s has version %d, but version %d was acknowledged", name, entry.Path, version, expected)
			}
			if err != nil {
				return err
			}
		}
		fileIndex++
	}
	if fileIndex != len(p.versions) {
		return errcode.New(errcode.Corrupt, "%s has %d files, expected %d", name, fileIndex, len(p.versions))
	}
	return nil
}

// verifyChanges waits for the outstanding batches, and checks that the index lost none.
func (p *syntheticPublisher) verifyChanges(ctx context.Context) error {
	flushCtx, cancel := context.WithTimeout(ctx, setUpTimeout)
	defer cancel()
	if _, err := p.session.Flush(flushCtx); err != nil {
		return err
	}
	return p.verifyListing(ctx, p.owner.client, p.name)
}
