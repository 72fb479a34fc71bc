package protocol

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// RequestRetention is how long, in log time, a request ID is remembered at least.
	RequestRetention = time.Hour
	// maxExpiriesPerCommand is above 1, so that expiry outpaces recording.
	maxExpiriesPerCommand = 16

	resultPrefix = 'r' // request ID -> pb.RaftResult
	expiryPrefix = 'e' // log index, and callPrefix for a call -> time, key of the record
	callPrefix   = 'c' // call ID -> log index of its first accepted proposal
	markPrefix   = 'm' // key of a pb.CommandOrder -> log index
)

// Applier applies one group's committed entries to its state machine, each command at most once
// and in its proposer's order. It is not safe for concurrent use.
type Applier struct {
	machine kv.ApplyFunc
	state   *pb.RaftAppliedState
	// results holds, by site, the results that the proposer may still ask for again, by ascending
	// sequence. They are not replicated: losing them changes no state, only a duplicate's answer.
	results map[uint32][]*pb.RaftOutcome
	// hashPoints holds each change of the running hash during the last Apply.
	hashPoints []HashPoint
	// setSavepoint is that of the spaces of the last Apply.
	setSavepoint func() (rollBack func() error)
}

// Spaces are the two key spaces of a group within one transaction.
type Spaces struct {
	Machine  kv.Writer
	Requests kv.Writer
	// SetSavepoint, if set, returns a function that discards the later writes to both spaces.
	SetSavepoint func() (rollBack func() error)
}

// NewApplier returns an applier whose key spaces are at state, which is nil if they are empty.
func NewApplier(machine kv.ApplyFunc, state *pb.RaftAppliedState) *Applier {
	return &Applier{machine: machine, state: state, results: map[uint32][]*pb.RaftOutcome{}}
}

// Apply applies entries, which follow the current state. The caller must store the returned state
// atomically with the writes to spaces. After an error the applier is unusable.
func (a *Applier) Apply(spaces Spaces, entries []*raftpb.Entry) (*pb.RaftAppliedState, []*pb.RaftOutcome, error) {
	previous := a.state
	a.hashPoints, a.setSavepoint = nil, spaces.SetSavepoint
	a.state = &pb.RaftAppliedState{
		Index: previous.GetIndex(), Term: previous.GetTerm(), TermStarts: previous.GetTermStarts(), TimeNs: previous.GetTimeNs(),
		Membership: previous.GetMembership(),
		Sessions:   slices.Clone(previous.GetSessions()), HistorySecret: previous.GetHistorySecret(),
		RequestExpiryIndex: previous.GetRequestExpiryIndex(), RequestExpiryNs: previous.GetRequestExpiryNs(),
		FederationVersion: previous.GetFederationVersion(), RunningHash: previous.GetRunningHash(),
		DigestCursor: previous.GetDigestCursor(), DigestEndIndex: previous.GetDigestEndIndex(),
	}
	machine, requests := kv.NewCheckedWriter(spaces.Machine), kv.NewCheckedWriter(spaces.Requests)
	spaces = Spaces{Machine: machine, Requests: requests}
	var outcomes []*pb.RaftOutcome
	for _, entry := range entries {
		if entry.GetIndex() != a.state.GetIndex()+1 {
			return nil, nil, fmt.Errorf("apply entry %d: the state is at index %d", entry.GetIndex(), a.state.GetIndex())
		}
		recordTermStart(a.state, entry)
		a.state.Index, a.state.Term = entry.GetIndex(), entry.GetTerm()
		var err error
		if entry.GetType() == raftpb.EntryConfChangeV2 {
			_, a.state.Membership, err = decodeMembershipChange(entry)
		} else if len(entry.GetData()) > 0 {
			var outcome *pb.RaftOutcome
			outcome, err = a.applyCommand(spaces, entry.GetData())
			outcomes = append(outcomes, outcome)
		}
		// A storage error is local, so whatever the machine made of it must not become a result.
		err = cmp.Or(machine.GetError(), requests.GetError(), err)
		if err != nil {
			return nil, nil, fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
		}
	}
	return a.state, outcomes, nil
}

// applyCommand runs a command if it is the next of its session.
func (a *Applier) applyCommand(spaces Spaces, data []byte) (*pb.RaftOutcome, error) {
	command, err := decodeCommand(data, GetVersion(a.state))
	if err != nil {
		return nil, err
	}
	siteID := command.GetSiteId()
	outcome := &pb.RaftOutcome{Group: command.GetGroup(), SiteId: siteID, Boot: command.GetBoot(), Sequence: command.GetSequence(), Attempt: command.GetAttempt()}
	i, found := slices.BinarySearchFunc(a.state.GetSessions(), siteID, func(s *pb.RaftSession, id uint32) int { return cmp.Compare(s.GetSiteId(), id) })
	if !found {
		a.state.Sessions = slices.Insert(a.state.Sessions, i, &pb.RaftSession{SiteId: siteID})
	}
	session := a.state.Sessions[i]
	if command.GetBoot() > session.GetBoot() {
		session = &pb.RaftSession{SiteId: siteID, Boot: command.GetBoot()}
		a.state.Sessions[i] = session
		delete(a.results, siteID)
	}
	switch {
	case command.GetBoot() < session.GetBoot():
		outcome.Result = makeUnknownResult("a later boot of its proposer has superseded it")
	case command.GetSequence() <= session.GetSequence():
		outcome.Result = a.findResult(siteID, command.GetSequence())
	case command.GetPreviousSequence() <= session.GetSequence():
		a.state.Sessions[i] = &pb.RaftSession{SiteId: siteID, Boot: command.GetBoot(), Sequence: command.GetSequence()}
		a.advanceTime(command)
		if outcome.Result, err = a.runRequest(spaces, command); err != nil {
			return nil, err
		}
		results := a.results[siteID]
		for len(results) > 0 && results[0].GetSequence() < command.GetOldestSequence() {
			results[0], results = nil, results[1:]
		}
		a.results[siteID] = append(results, outcome)
	}
	return outcome, nil
}

func makeUnknownResult(reason string) *pb.RaftResult {
	return &pb.RaftResult{Failure: errcode.ToFailure(errcode.New(errcode.Unavailable, "the result of the command is unknown: %s", reason))}
}

func (a *Applier) findResult(siteID uint32, sequence uint64) *pb.RaftResult {
	results := a.results[siteID]
	i, found := slices.BinarySearchFunc(results, sequence, func(o *pb.RaftOutcome, s uint64) int { return cmp.Compare(o.GetSequence(), s) })
	if !found {
		return makeUnknownResult("it was applied before this replica started or caught up")
	}
	return results[i].GetResult()
}

// runRequest returns the recorded result of the command's request ID, or runs and records it.
// A rejection as Unavailable is not recorded, because it invites a retry.
func (a *Applier) runRequest(spaces Spaces, command *pb.RaftCommand) (*pb.RaftResult, error) {
	requestID := command.GetRequestId()
	if len(requestID) > 0 || command.GetOrder() != nil {
		if err := a.expireRequests(spaces.Requests); err != nil {
			return nil, err
		}
	}
	if len(requestID) == 0 {
		return a.runInOrder(spaces, command)
	}
	resultKey, result := append([]byte{resultPrefix}, requestID...), &pb.RaftResult{}
	if found, err := kv.GetMessage(spaces.Requests, resultKey, result); found || err != nil {
		return result, err
	}
	result, err := a.runInOrder(spaces, command)
	if err != nil || result.GetIsOutOfOrder() || errcode.Code(result.GetFailure().GetCode()) == errcode.Unavailable {
		return result, err
	}
	return result, errors.Join(
		kv.SetMessage(spaces.Requests, resultKey, result), a.scheduleExpiry(spaces.Requests, resultKey))
}

// scheduleExpiry has recordKey deleted after RequestRetention. One entry can record both a result and a call.
func (a *Applier) scheduleExpiry(requests kv.Writer, recordKey []byte) error {
	key := makeExpiryKey(a.state.GetIndex())
	if recordKey[0] == callPrefix {
		key = append(key, callPrefix)
	}
	expiry := binary.BigEndian.AppendUint64(nil, uint64(a.state.GetTimeNs()+int64(RequestRetention)))
	return requests.Set(key, append(expiry, recordKey...))
}

func makeExpiryKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{expiryPrefix}, index)
}

// expireRequests deletes some of the request records that are older than RequestRetention.
func (a *Applier) expireRequests(requests kv.Writer) error {
	if a.state.GetTimeNs() < a.state.GetRequestExpiryNs() {
		return nil
	}
	remainingCount := maxExpiriesPerCommand
	return kv.ScanRange(requests, makeExpiryKey(a.state.GetRequestExpiryIndex()), makeExpiryKey(math.MaxUint64), func(key, value []byte) error {
		a.state.RequestExpiryIndex, a.state.RequestExpiryNs = binary.BigEndian.Uint64(key[1:]), int64(binary.BigEndian.Uint64(value))
		if a.state.GetRequestExpiryNs() > a.state.GetTimeNs()+int64(RequestRetention) {
			a.state.RequestExpiryNs = 0 // The record predates a correction of the time.
		}
		if remainingCount == 0 || a.state.GetTimeNs() < a.state.GetRequestExpiryNs() {
			return kv.ErrStopScan
		}
		remainingCount--
		return errors.Join(requests.Delete(value[8:]), requests.Delete(key))
	})
}

// runAtomically is runHashed, but discards the writes of a command that is rejected after them. Each replica would
// otherwise stop at that entry, also after a restart.
func (a *Applier) runAtomically(tx kv.Writer, entry kv.LogEntry) ([]byte, error) {
	if a.setSavepoint == nil {
		return a.runHashed(tx, entry)
	}
	rollBack, runningHash, pointCount := a.setSavepoint(), a.state.GetRunningHash(), len(a.hashPoints)
	value, err := a.runHashed(tx, entry)
	if late, isLate := errors.AsType[*kv.LateRejectionError](err); isLate {
		a.state.RunningHash, a.hashPoints = runningHash, a.hashPoints[:pointCount]
		return nil, cmp.Or(rollBack(), late.Rejection)
	}
	return value, err
}

func (a *Applier) runMachine(tx kv.Writer, command *pb.RaftCommand) (*pb.RaftResult, error) {
	entry := kv.LogEntry{
		Index: a.state.GetIndex(), TimeNanos: a.state.GetTimeNs(), Command: command.GetBody(),
		Version: max(GetVersion(a.state), command.GetActivatedVersion()), IsActivation: command.GetActivatedVersion() != 0,
	}
	result := &pb.RaftResult{Index: entry.Index}
	if entry.IsActivation && command.GetActivatedVersion() <= GetVersion(a.state) {
		return result, nil
	}
	if command.GetContinuesDigest() {
		return result, a.continueDigest(tx)
	}
	var err error
	if command.GetCompressed() {
		// A machine may return part of its command, so the buffer is not reused.
		if entry.Command, err = Decompress(nil, entry.Command); err != nil {
			err = errcode.New(errcode.Invalid, "decompress command: %v", err)
		}
	}
	if err == nil {
		result.Value, err = a.runAtomically(tx, entry)
	}
	if _, isRejection := errors.AsType[*errcode.Error](err); isRejection {
		result.Value, result.Failure = nil, errcode.ToFailure(err)
		return result, nil
	}
	if err == nil && entry.IsActivation {
		a.state.FederationVersion = entry.Version
		err = a.continueDigest(tx)
	}
	return result, err
}
