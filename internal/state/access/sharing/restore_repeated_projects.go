package sharing

import (
	"cmp"
	"errors"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// findRestoredProject returns the project of c.tx that later continues, or nil. After an earlier restore that lacked
// the project, its owner may have created it again under another ID.
func (c *carryOver) findRestoredProject(later *pb.Project) (*pb.Project, error) {
	access, err := findAccess(c.tx, "", later.Name)
	if access == nil || access.Project == nil || err != nil {
		return nil, err
	}
	project := access.Project
	if project.Id == later.Id {
		return project, nil
	}
	creator, err := getCreator(c.later, later.Id)
	pendingOwner, ownerErr := findPendingOwner(c.tx, project.Id, c.backupIndex)
	hasTransfer, transferErr := c.hasCopiedTransfer(project.Id, later.Id)
	isContinued := creator == project.Owner || creator == cmp.Or(pendingOwner, project.Owner) || hasTransfer
	if err := errors.Join(err, ownerErr, transferErr); err != nil || !isContinued {
		return nil, err
	}
	return project, nil
}

func getCreator(reader kv.Reader, projectID uint64) (string, error) {
	creation := &pb.AuditRecord{}
	_, err := kv.GetMessage(reader, makeKey(tableHistory, projectID, projectID), creation)
	return creation.User, err
}

// hasCopiedTransfer reports whether the project with id has taken a transfer of laterID from another replica.
func (c *carryOver) hasCopiedTransfer(id, laterID uint64) (isFound bool, _ error) {
	prefix := makeKey(tableHistory, laterID)
	err := kv.ScanPrefix(c.later, prefix, func(key, value []byte) error {
		record := &pb.AuditRecord{}
		if err := decodeValue(key, value, record); err != nil || record.Action != "transfer" {
			return err
		}
		_, isCopied, err := c.tx.Get(append(makeKey(tableHistory, id), key[len(prefix):]...))
		isFound = isFound || isCopied
		return err
	})
	return isFound, err
}

// inheritsTransfers reports whether the transfers of later, which has another ID, apply to project. They do not if
// the new owner would gain a path that later lacks, or if the creator of later had given project away.
func (c *carryOver) inheritsTransfers(project, later *pb.Project) (bool, error) {
	creator, err := getCreator(c.later, later.Id)
	pendingOwner, ownerErr := findPendingOwner(c.tx, project.Id, c.backupIndex)
	isGivenAway := pendingOwner != "" && pendingOwner != creator
	if err := errors.Join(err, ownerErr); err != nil || later.Id <= c.backupIndex || isGivenAway {
		return false, err
	}
	return c.hasRepeatedAdditions(project, later)
}

// hasRepeatedAdditions reports whether later has a rule for each path that was added to project and not removed.
func (c *carryOver) hasRepeatedAdditions(project, later *pb.Project) (bool, error) {
	rules, rulesErr := LoadProjectRules(c.tx, project)
	laterRules, laterErr := LoadProjectRules(c.later, later)
	laterCollections, err := c.matchCollections(later)
	if err := errors.Join(err, rulesErr, laterErr); err != nil {
		return false, err
	}
	for _, record := range rules.LegacyRecords {
		if record.OmittedPathCount > 0 {
			return false, nil
		}
	}
	for id, pathRules := range rules.byCollection {
		laterPathRules := laterRules.GetPathRules(laterCollections[id].GetId())
		for path := range pathRules {
			kind, _, _ := pathRules.GetRule([]byte(path))
			if _, _, found := laterPathRules.GetRule([]byte(path)); !found && kind != pb.PathRuleKind_PATH_RULE_KIND_REMOVED {
				return false, nil
			}
		}
	}
	return true, nil
}
