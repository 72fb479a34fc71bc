// Package commandorder keeps a repeated or late command from overriding a later one.
//
// Each call of a command carries the command's ID and a log index that its client learned while it waited. The
// log rejects the call if a conflicting command came after that index. Only the client can continue with a later
// index, so a command that it has abandoned never follows a later one. docs/design/consensus.md has the rules.
package commandorder

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/once"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// Command is what one process knows of a user's command. It is safe for concurrent use.
type Command struct {
	// IsReceived states that another process began the command, and decides whether to repeat it.
	IsReceived bool
	// observeRejection, unless it is nil, gets each stale error of an outgoing call of a received command.
	observeRejection func(error)

	loadOnce once.Once
	mutex    sync.Mutex
	header   *pb.CommandHeader
	// rejection is the error with which the incoming call of a received command must fail, or nil.
	rejection         error
	linkedCollections []string
	updatedPaths      [][]byte
}

type contextKey struct{}

// NewID returns a random command ID.
func NewID() []byte { return []byte(rand.Text()) }

// BeginCommand returns a context whose calls all belong to one new command, with the authority of ctx.
func BeginCommand(ctx context.Context) context.Context {
	header := &pb.CommandHeader{Id: NewID(), ReadIndexes: map[uint32]uint64{}, Authority: GetAuthority(ctx)}
	return context.WithValue(ctx, contextKey{}, &Command{header: header})
}

// ReceiveCommand returns a context whose calls belong to the command of an incoming call.
func ReceiveCommand(ctx context.Context, header *pb.CommandHeader) context.Context {
	return context.WithValue(ctx, contextKey{}, &Command{IsReceived: true, header: header})
}

// ReceiveFinalCommand is ReceiveCommand for a command that gets no later read indexes. A stale call passes its error to
// endCommand, because each repetition would be stale too.
func ReceiveFinalCommand(ctx context.Context, header *pb.CommandHeader, endCommand func(error)) context.Context {
	return context.WithValue(ctx, contextKey{}, &Command{IsReceived: true, header: header, observeRejection: endCommand})
}

// GetCommand returns nil if ctx has no command.
func GetCommand(ctx context.Context) *Command {
	command, _ := ctx.Value(contextKey{}).(*Command)
	return command
}

type unmarkedKey struct{}

// OmitMarks returns a context whose proposals are checked, but omit Keys.Marked. If one changes the state, its
// handler must follow it with a proposal that has the marks.
func OmitMarks(ctx context.Context) context.Context {
	return context.WithValue(ctx, unmarkedKey{}, true)
}

// OmitsMarks reports whether ctx derives from OmitMarks.
func OmitsMarks(ctx context.Context) bool { return ctx.Value(unmarkedKey{}) != nil }

type completionKey struct{}

// WithCompletion returns a context in which CompleteCall runs complete.
func WithCompletion(ctx context.Context, complete func() error) context.Context {
	return context.WithValue(ctx, completionKey{}, complete)
}

// CompleteCall commits the marks that otherwise follow the handler of an ordered call. A stream's handler must call it
// before it sends a message that its client takes as the result, because that client then cancels the call.
func CompleteCall(ctx context.Context) error {
	if complete, _ := ctx.Value(completionKey{}).(func() error); complete != nil {
		return complete()
	}
	return nil
}

// GetHeader returns a copy of the header for the next call.
func (c *Command) GetHeader() *pb.CommandHeader {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return proto.CloneOf(c.header)
}

func (c *Command) mergeHeader(update *pb.CommandHeader) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(update.GetId()) > 0 {
		c.header.Id = update.Id
	}
	c.header.StaleCount = max(c.header.StaleCount, update.GetStaleCount())
	for group, index := range update.GetReadIndexes() {
		c.header.ReadIndexes[group] = max(c.header.ReadIndexes[group], index)
	}
}

// LoadReadIndexes asks core for the first read indexes of a command that this process began, once. After an error
// they stay 0, which is safe and may cost one rejection.
func (c *Command) LoadReadIndexes(ctx context.Context, core pb.CommandsClient) (err error) {
	if c.IsReceived {
		return nil
	}
	c.loadOnce.Do(func() {
		var update *pb.CommandHeader
		update, err = core.GetReadIndexes(ctx, &pb.Empty{})
		c.mergeHeader(update)
	})
	return err
}

// NewStaleError returns the error of a call that its client may repeat with update merged into its header.
func NewStaleError(message string, update *pb.CommandHeader) error {
	detailed, err := status.New(codes.Unavailable, message).WithDetails(update)
	if err != nil {
		return err
	}
	return detailed.Err()
}

func getHeaderUpdate(err error) *pb.CommandHeader {
	for _, detail := range status.Convert(err).Details() {
		if update, isHeader := detail.(*pb.CommandHeader); isHeader {
			return update
		}
	}
	return nil
}

// IsStale reports whether err, as gRPC returned it, is from NewStaleError.
func IsStale(err error) bool { return getHeaderUpdate(err) != nil }

// RecordCallError takes the result of an outgoing call. If that is stale, the command gets its next header, or, if
// it was received, passes the error back.
func (c *Command) RecordCallError(err error) {
	switch update := getHeaderUpdate(err); {
	case update == nil:
	case c.IsReceived:
		c.SetRejection(err)
		if c.observeRejection != nil {
			c.observeRejection(err)
		}
	default:
		c.mergeHeader(update)
	}
}

// SetRejection makes the incoming call fail with err, whatever its handler makes of it.
func (c *Command) SetRejection(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.rejection = err
}

// GetRejection returns the argument of SetRejection, or nil.
func (c *Command) GetRejection() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.rejection
}

// AddLinkedCollection states that the incoming call pins or requires link targets in collection. Its request does
// not name them, so it marks the whole collection.
func (c *Command) AddLinkedCollection(collection string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !slices.Contains(c.linkedCollections, collection) {
		c.linkedCollections = append(c.linkedCollections, collection)
	}
}

// ListLinkedCollections returns the distinct arguments of AddLinkedCollection.
func (c *Command) ListLinkedCollections() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.linkedCollections)
}

// SetUpdatedPaths states which paths of its project the incoming call compares. More than maxMarkedPathCount stand
// for their collections.
func (c *Command) SetUpdatedPaths(paths [][]byte) {
	if len(paths) > maxMarkedPathCount {
		for index, path := range paths {
			paths[index], _, _ = bytes.Cut(path, []byte("/"))
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updatedPaths = slices.CompactFunc(paths, bytes.Equal)
}

// GetUpdatedPaths returns the result of SetUpdatedPaths, which the caller must not change.
func (c *Command) GetUpdatedPaths() [][]byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.updatedPaths
}
