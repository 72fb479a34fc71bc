// Package client is the Go interface to a fedstore federation. The fedstore command uses it for
// everything that a researcher does.
//
// Content is verified against its indexed hash before it is returned or written. Calls fail over
// between sites, and fail with [KindUnavailable] after [Options.Timeout] without progress. A client
// reads its own writes, and those of every other client that has used the same profile directory.
//
// A name is a collection or a project. A path is a sequence of bytes that need not be valid UTF-8;
// it is relative, separated by "/", and empty for the whole name. In a project, a file's path is
// COLLECTION/PATH.
package client

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch"
	"github.com/fedstore/fedstore/internal/network/downloadclient"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/network/statclient"
)

// DefaultTimeout applies if Options.Timeout is 0.
const DefaultTimeout = time.Minute

// Options configure a Client.
type Options struct {
	// Timeout bounds the time that a call spends without progress.
	Timeout time.Duration
	// ConfirmRefusals repeats a lookup that the local replica answers with "not found" or "denied"
	// as a linearizable read. A path that another user has just added is then visible at once, at the
	// cost of a round trip for each refusal. A new grant is visible without it, because a core confirms
	// every refusal of a name.
	ConfirmRefusals bool
	// ReadAheadMemory, if not nil, bounds the bytes that File.WriteRange calls buffer, and clients can
	// share it. A call that finds it in use continues with a buffer of MinReadAheadSize.
	ReadAheadMemory *semaphore.Weighted
	// IsInteractive starts each read at once, also while the site's core makes other fetches wait for its link. It is
	// for servers whose own clients would time out.
	IsInteractive bool
	// ReportStoppedAgent, if set, is called with NAME@SITE when a call begins to wait for an agent that is not
	// connected to its gateway.
	ReportStoppedAgent func(agent string)
	// ReportLinkWait, if set, is called once, when a read has waited for some seconds behind the site's other fetches.
	ReportLinkWait func()
}

// MinReadAheadSize is in bytes. See Options.ReadAheadMemory.
const MinReadAheadSize = fetch.UnreservedSize

// Client acts as one user. It is safe for concurrent use.
type Client struct {
	profile     *profile.Profile
	ownsProfile bool
	options     Options
	catalog     pb.CatalogClient
	lookups     *statclient.Client
	engine      *fetch.Engine
	positions   *positionStore
}

// Open returns a client for the profile in profileDirectory, or for the default profile if that is
// empty. It waits for the network only to renew a certificate, which the client also does until Close.
func Open(profileDirectory string, options Options) (*Client, error) {
	opened, err := profile.Open(profileDirectory)
	if err != nil {
		return nil, err
	}
	c := NewFromProfile(opened, options)
	c.ownsProfile = true
	return c, nil
}

// NewFromProfile is for this module's own programs, such as a gateway that acts for a user with
// profile.New. The caller closes the profile. Other programs use Open.
func NewFromProfile(user *profile.Profile, options Options) *Client {
	if options.Timeout <= 0 {
		options.Timeout = DefaultTimeout
	}
	positions := newPositionStore(user.Directory)
	trackedCore := positions.reads.WrapConnection(user.Core)
	engine := fetch.NewEngine(fetch.NewRemote(trackedCore, user.Dialer, user.Trust), options.Timeout)
	engine.SetAdmission(downloadclient.New(user.Core, user.Dialer), user.Dialer.GetSite(), options.IsInteractive)
	if options.ReportLinkWait != nil {
		engine.SetLinkWaitReporter(options.ReportLinkWait)
	}
	if options.ReadAheadMemory != nil {
		engine.SetReadAheadMemory(options.ReadAheadMemory)
	}
	positions.dropAbandonedPositions(user.Trust)
	user.Core.DeclareWrites(positions.getAccessIndex)
	return &Client{
		profile: user, options: options, engine: engine, positions: positions,
		catalog: pb.NewCatalogClient(trackedCore), lookups: statclient.New(user.Core).TrackReads(positions.reads),
	}
}

// Close closes the client's connections.
func (c *Client) Close() error {
	if !c.ownsProfile {
		return nil
	}
	return c.profile.Close()
}

// GetUser returns the client's identity as NAME@SITE.
func (c *Client) GetUser() string { return c.profile.Principal.GetAddress() }

// Target is a file or a subtree of a collection or project.
type Target struct {
	Name, Path string
	// Tag, if set, selects a tagged version of a project for Stat, List, Fetch and OpenFile.
	Tag string
}

// ParseTarget parses NAME:PATH. It removes empty and "." components from PATH.
func ParseTarget(text string) (Target, error) {
	name, path, err := names.ParseTarget(text)
	return Target{Name: name, Path: string(path)}, err
}

func (t Target) String() string { return t.Name + ":" + t.Path }

func (t Target) validateFields() error {
	if t.Tag != "" {
		return errcode.New(errcode.Invalid, "the operation on %q takes no tag, but has %.80q", t.Name, t.Tag)
	}
	return errors.Join(names.ValidateName(t.Name), names.ValidateTargetPath([]byte(t.Path)))
}

// ErrorKind is the cause of an error.
type ErrorKind int

// The causes of errors.
const (
	KindOther       = ErrorKind(errcode.Other)
	KindInvalid     = ErrorKind(errcode.Invalid)     // malformed input, or input past a limit
	KindDenied      = ErrorKind(errcode.Denied)      // the user lacks the role
	KindNotFound    = ErrorKind(errcode.NotFound)    // absent, or hidden from the user
	KindUnavailable = ErrorKind(errcode.Unavailable) // a retry may succeed
	KindCorrupt     = ErrorKind(errcode.Corrupt)     // content changed or failed verification
	KindPlacement   = ErrorKind(errcode.Placement)   // a durable copy has no legal placement
	KindConflict    = ErrorKind(errcode.Conflict)    // the state differs from what the call assumed
)

// GetErrorKind returns the cause of an error from this package, or 0 for nil.
func GetErrorKind(err error) ErrorKind { return ErrorKind(errcode.Get(err)) }

// maxConfirmationTime bounds the read that confirms a refusal, which a partition would block.
const maxConfirmationTime = 2 * time.Second

// lookUp calls read with the consistency of a local lookup, and a context that ends at the timeout.
func lookUp[Reply any](ctx context.Context, c *Client, read func(context.Context, *pb.Consistency) (Reply, error)) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	reply, err := read(ctx, c.positions.getConsistency())
	if c.shouldConfirm(err) {
		ctx, cancel := context.WithTimeout(ctx, maxConfirmationTime)
		defer cancel()
		consistency := c.positions.getConsistency()
		consistency.Linearizable = true
		if confirmed, confirmErr := read(ctx, consistency); errcode.Get(confirmErr) != errcode.Unavailable {
			return confirmed, confirmErr
		}
	}
	return reply, err
}

func (c *Client) shouldConfirm(err error) bool {
	return c.options.ConfirmRefusals && (errcode.Get(err) == errcode.NotFound || errcode.Get(err) == errcode.Denied)
}

// toNanos converts an optional time for the wire, where 0 means absent.
func toNanos(optional time.Time) int64 {
	if optional.IsZero() {
		return 0
	}
	// Sub saturates outside the years 1678 to 2262, where UnixNano is undefined.
	return max(int64(optional.Sub(time.Unix(0, 0))), 1)
}

func fromNanos(nanos int64) time.Time {
	if nanos == 0 {
		return time.Time{}
	}
	return time.Unix(0, nanos)
}
