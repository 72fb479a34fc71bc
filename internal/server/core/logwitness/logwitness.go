// Package logwitness lets stores, gateways and profiles show a core on old disks that it lacks committed entries.
package logwitness

import (
	"context"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// witnessedGroupCount covers access and durability. Agents can publish the index again.
	witnessedGroupCount = raftgroup.Durability + 1
	pollTimeout         = 5 * time.Second
	// maxStaleness is the age of a group past which the caller must watch another core.
	maxStaleness = 5 * time.Second
)

type service struct {
	pb.UnimplementedLogWitnessServer
	replica  *consensus.Node
	commands *CommandIndexes
}

// Register adds the service and the check of profiles to server.
func Register(server *transport.Server, replica *consensus.Node, commands *CommandIndexes) {
	pb.RegisterLogWitnessServer(server, service{replica: replica, commands: commands})
	// An old replica does not know the caller's instance epoch.
	server.SetPublic(pb.LogWitness_WatchLog_FullMethodName)
	server.SetCallerCheck(func(ctx context.Context, _ principal.Principal, _ string) error {
		return replica.CheckSoleVoter(ctx, transport.GetAcknowledgedIndex(ctx))
	})
}

func (s service) WatchLog(ctx context.Context, known *pb.CommittedEntries) (*pb.CommittedEntries, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleStore, principal.RoleGateway); err != nil {
		return nil, err
	}
	var entries [witnessedGroupCount]*pb.CommittedEntries_Entry
	copy(entries[:], known.Entries)
	for group := range witnessedGroupCount {
		if err := s.replica.ReportCommitted(ctx, group, entries[group]); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	for group := range witnessedGroupCount {
		if err := s.confirmGroup(ctx, group, entries[group].GetIndex()); err != nil {
			return nil, err
		}
	}
	for group := range witnessedGroupCount {
		go func() {
			defer cancel()
			_ = s.replica.WaitApplied(ctx, group, entries[group].GetIndex()+1) // The reply is valid either way.
		}()
	}
	<-ctx.Done()
	applied := &pb.CommittedEntries{}
	for group := range witnessedGroupCount {
		applied.Entries = append(applied.Entries, s.replica.GetAppliedEntry(group))
		applied.CommandIndexes = append(applied.CommandIndexes, s.commands[group].Load())
	}
	return applied, nil
}

// confirmGroup returns nil once the local state may replace the caller's knownIndex: it has reached that index, or
// a majority has continued without it.
func (s service) confirmGroup(ctx context.Context, group raftgroup.ID, knownIndex uint64) error {
	if s.replica.GetStaleness(group) > maxStaleness {
		return errcode.New(errcode.Unavailable, "no majority has confirmed group %d for %s", group, maxStaleness)
	}
	if s.replica.GetAppliedIndex(group) >= knownIndex {
		return nil
	}
	return s.replica.WaitLinearizable(ctx, group)
}
