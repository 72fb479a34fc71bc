package contentstate

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// A hold keeps the durable copy of one version, saved or not, for a project that is frozen or has
// tags. A freeze or tag opens an attempt, adds the holds that its project lacks, commits in the access
// group, and closes the attempt. Holds end only while no attempt is open, and only if none has been
// opened since the proposer read the access group; so a version that access has accepted is held.

// MaxHoldBatchSize bounds the files of one pb.HoldCommand.
const MaxHoldBatchSize = 8192

func encodeHoldKey(projectID, collectionID uint64, path, hash []byte) []byte {
	return keyspace.AppendVersion(keyspace.EncodeKey(keyspace.PrefixHold, projectID), collectionID, path, hash)
}

// FindHold is that of HoldFinder, for one version.
func FindHold(reader kv.Reader, collectionID uint64, path, hash []byte) (projectName string, _ error) {
	return NewHoldFinder(reader).FindHold(&pb.FileVersion{CollectionId: collectionID, Path: path, Hash: hash})
}

func listHoldingProjects(reader kv.Reader, collectionID uint64) (projectIDs []uint64, _ error) {
	value, _, err := reader.Get(keyspace.EncodeKey(keyspace.PrefixHoldingProject, collectionID))
	return keyspace.DecodeNumbers(value), err
}

// GetHoldSet returns nil for a project that never had an attempt.
func GetHoldSet(reader kv.Reader, projectID uint64) (*pb.HoldSet, error) {
	set := &pb.HoldSet{}
	if found, err := kv.GetMessage(reader, keyspace.EncodeKey(keyspace.PrefixHoldSet, projectID), set); !found || err != nil {
		return nil, err
	}
	return set, nil
}

// ListHoldSets returns the HoldSet of every project that has had an attempt.
func ListHoldSets(reader kv.Reader) (sets []*pb.HoldSet, _ error) {
	err := kv.ScanPrefix(reader, keyspace.EncodeKey(keyspace.PrefixHoldSet), func(key, value []byte) error {
		set := &pb.HoldSet{}
		if err := proto.Unmarshal(value, set); err != nil {
			return fmt.Errorf("decode the holds of project %d: %w", keyspace.DecodeNumber(key, 0), err)
		}
		sets = append(sets, set)
		return nil
	})
	return sets, err
}

// ScanHolds visits a project's holds in a collection whose paths start with pathPrefix, by path and
// then by hash. The arguments are valid until visit returns.
func ScanHolds(
	reader kv.Reader, projectID, collectionID uint64, pathPrefix []byte, visit func(path, hash []byte) error,
) error {
	prefix := append(keyspace.EncodeKey(keyspace.PrefixHold, projectID, collectionID), pathPrefix...)
	return kv.ScanPrefix(reader, prefix, func(key, _ []byte) error { return visit(splitCopyKey(key[8:])) })
}

// HasHold reports whether a project holds file.
func HasHold(reader kv.Reader, projectID uint64, file *pb.FileVersion) (bool, error) {
	_, found, err := reader.Get(encodeHoldKey(projectID, file.CollectionId, file.Path, file.Hash))
	return found, err
}

// reportHold reports whether file is held, and adds the project to the result under fileIndex.
func (t *Transaction) reportHold(fileIndex uint32, file *pb.FileVersion) (bool, error) {
	if t.holds == nil {
		t.holds = NewHoldFinder(t.Tx)
	}
	projectName, err := t.holds.FindHold(file)
	if projectName == "" {
		return false, err
	}
	if t.Result.HoldingProjects == nil {
		t.Result.HoldingProjects = map[uint32]string{}
	}
	t.Result.HoldingProjects[fileIndex] = projectName
	return true, nil
}

func (t *Transaction) ChangeHolds(command *pb.HoldCommand) error {
	t.holds = nil
	if command.GetConfirmComplete() != nil {
		t.Header.AreHoldsIncomplete = false
		return t.SetMessage(keyspace.EncodeKey(keyspace.PrefixHeader), t.Header)
	}
	set, err := GetHoldSet(t.Tx, command.ProjectId)
	if err != nil {
		return err
	}
	if set == nil {
		set = &pb.HoldSet{ProjectId: command.ProjectId}
	}
	switch variant := command.Command.(type) {
	case *pb.HoldCommand_OpenAttempt:
		if variant.OpenAttempt == "" {
			return errcode.New(errcode.Invalid, "the attempt of project %d has no project name", command.ProjectId)
		}
		set.ProjectName, set.Generation = variant.OpenAttempt, t.Entry.Index
		set.Attempts = append(set.Attempts, &pb.HoldAttempt{Id: t.Entry.Index, RenewedNs: t.Entry.TimeNanos})
	case *pb.HoldCommand_AddHolds:
		err = t.addHolds(set, variant.AddHolds)
	case *pb.HoldCommand_CloseAttempt:
		if index := findAttempt(set, variant.CloseAttempt.AttemptId); index >= 0 {
			set.Attempts = slices.Delete(set.Attempts, index, index+1)
			set.HasAbandonedHolds = set.HasAbandonedHolds || !variant.CloseAttempt.IsAccepted
		}
	case *pb.HoldCommand_RemoveHolds:
		err = t.removeHolds(set, variant.RemoveHolds)
	default:
		err = errcode.New(errcode.Invalid, "the hold command of project %d is empty", command.ProjectId)
	}
	if err != nil || set.Generation == 0 {
		return err
	}
	t.Result.HoldSet = set
	return t.SetMessage(keyspace.EncodeKey(keyspace.PrefixHoldSet, set.ProjectId), set)
}

func findAttempt(set *pb.HoldSet, attemptID uint64) int {
	return slices.IndexFunc(set.Attempts, func(attempt *pb.HoldAttempt) bool { return attempt.Id == attemptID })
}

// validateHolds returns the IDs of the collections of files.
func validateHolds(files []*pb.FileVersion) (collectionIDs []uint64, _ error) {
	if len(files) > MaxHoldBatchSize {
		return nil, errcode.New(errcode.Invalid, "a command names %d holds; the maximum is %d", len(files), MaxHoldBatchSize)
	}
	for _, file := range files {
		if len(file.Hash) != keyspace.HashSize {
			return nil, errcode.New(errcode.Invalid, "hash of %q has %d bytes; expected %d", file.Path, len(file.Hash), keyspace.HashSize)
		}
		if !slices.Contains(collectionIDs, file.CollectionId) {
			collectionIDs = append(collectionIDs, file.CollectionId)
		}
	}
	return collectionIDs, nil
}

func (t *Transaction) addHolds(set *pb.HoldSet, addition *pb.HoldAddition) error {
	index := findAttempt(set, addition.AttemptId)
	if index < 0 {
		return errcode.New(errcode.Conflict, "the freeze or tag of project %q stalled and was abandoned: run it again",
			set.ProjectName)
	}
	collectionIDs, err := validateHolds(addition.Files)
	if err != nil {
		return err
	}
	set.Attempts[index].RenewedNs = t.Entry.TimeNanos
	for _, file := range addition.Files {
		if err := t.SetValue(encodeHoldKey(set.ProjectId, file.CollectionId, file.Path, file.Hash), nil); err != nil {
			return err
		}
	}
	for _, collectionID := range collectionIDs {
		if err := t.setHoldingProject(set, collectionID, true); err != nil {
			return err
		}
	}
	return nil
}

func (t *Transaction) removeHolds(set *pb.HoldSet, removal *pb.HoldRemoval) error {
	if set.Generation != removal.Generation || len(set.Attempts) > 0 {
		return errcode.New(errcode.Conflict, "the holds of project %q have generation %d and %d attempts; expected %d and 0",
			set.ProjectName, set.Generation, len(set.Attempts), removal.Generation)
	}
	collectionIDs, err := validateHolds(removal.Files)
	if err != nil {
		return err
	}
	for _, file := range removal.Files {
		durableCopy, err := GetCopy(t.Tx, file.CollectionId, file.Path, file.Hash)
		if durableCopy.GetIsAfterBase() || durableCopy.GetDeleteAfterNs() != 0 && t.Entry.Version >= version.V3 {
			if t.Entry.Version < version.V3 {
				durableCopy.KeepUntilNs = 0
			}
			durableCopy.KeepUntilNs = max(durableCopy.KeepUntilNs, t.getDeletionTime(removal.RetentionPeriodNs))
			err = t.SaveCopy(durableCopy)
		}
		// A release that preceded the hold is still pending.
		dueNanos := durableCopy.GetDeleteAfterNs()
		isEarly := dueNanos != 0 && dueNanos < t.getDeletionTime(removal.RetentionPeriodNs)
		if isEarly && err == nil && t.Entry.Version >= version.V3 {
			err = t.postponeRelease(durableCopy, removal.RetentionPeriodNs)
		}
		if err := cmp.Or(err, t.DeleteKey(encodeHoldKey(set.ProjectId, file.CollectionId, file.Path, file.Hash))); err != nil {
			return err
		}
	}
	for _, collectionID := range collectionIDs {
		hasHold := false
		err := ScanHolds(t.Tx, set.ProjectId, collectionID, nil, func(_, _ []byte) error {
			hasHold = true
			return kv.ErrStopScan
		})
		if err != nil {
			return err
		}
		if err := t.setHoldingProject(set, collectionID, hasHold); err != nil {
			return err
		}
		if err := t.scheduleSweep(collectionID, t.Entry.TimeNanos); err != nil {
			return err
		}
	}
	if removal.HoldVersion != nil {
		set.HoldVersion, set.HasAbandonedHolds = *removal.HoldVersion, false
	}
	return nil
}

// setHoldingProject records whether the project of set has a hold in a collection.
func (t *Transaction) setHoldingProject(set *pb.HoldSet, collectionID uint64, hasHold bool) error {
	if slices.Contains(set.CollectionIds, collectionID) == hasHold {
		return nil
	}
	projectIDs, err := listHoldingProjects(t.Tx, collectionID)
	if err != nil {
		return err
	}
	set.CollectionIds = setMembership(set.CollectionIds, collectionID, hasHold)
	if projectIDs = setMembership(projectIDs, set.ProjectId, hasHold); len(projectIDs) == 0 {
		return t.DeleteKey(keyspace.EncodeKey(keyspace.PrefixHoldingProject, collectionID))
	}
	return t.SetValue(keyspace.EncodeKey(keyspace.PrefixHoldingProject, collectionID), keyspace.AppendNumbers(nil, projectIDs...))
}

// setMembership adds id to, or removes it from, the ascending ids.
func setMembership(ids []uint64, id uint64, isMember bool) []uint64 {
	switch index, found := slices.BinarySearch(ids, id); {
	case isMember && !found:
		return slices.Insert(ids, index, id)
	case !isMember && found:
		return slices.Delete(ids, index, index+1)
	}
	return ids
}
