package sharing

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/region"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// carryOver is one call of CarryOver.
type carryOver struct {
	tx          kv.Writer
	later       kv.Reader
	backupIndex uint64
	sites       []*pb.Site
	CarriedChanges
}

// CarriedChanges is the result of CarryOver.
type CarriedChanges struct {
	Descriptions []string
	// UntaggedProjectIDs have lost a tag.
	UntaggedProjectIDs []uint64
}

// CarryOver gives the state in tx, backed up at backupIndex, the removals, withdrawals, transfers, exclusions,
// regions, unpublications and deletions of tags of later, an access state that is ahead of it. It makes no indexed
// file readable that was not. It follows membership.CarryOver, and is called for the oldest state first.
func CarryOver(tx kv.Writer, backupIndex uint64, later kv.Reader) (*CarriedChanges, error) {
	directory, err := membership.GetDirectory(tx)
	if err != nil {
		return nil, err
	}
	c := &carryOver{tx: tx, later: later, backupIndex: backupIndex, sites: directory.Sites}
	collections, err := ListCollections(later)
	for _, collection := range collections {
		if err == nil {
			err = c.restrictCollection(collection)
		}
	}
	if err != nil {
		return nil, err
	}
	projects, err := ListProjects(later, func(*pb.Project) bool { return true })
	for _, project := range projects {
		if err == nil {
			err = c.restrictProject(project)
		}
	}
	return &c.CarriedChanges, err
}

// copyHistory copies the records of laterID that follow the backup and have one of actions to the history of
// id. It returns the actions that occur.
func (c *carryOver) copyHistory(id, laterID uint64, actions ...string) (hasAction map[string]bool, _ error) {
	hasAction = map[string]bool{}
	lower, upper := makeKey(tableHistory, laterID, c.backupIndex+1), makeKey(tableHistory, laterID+1)
	return hasAction, kv.ScanRange(c.later, lower, upper, func(key, value []byte) error {
		record := &pb.AuditRecord{}
		if err := decodeValue(key, value, record); err != nil || !slices.Contains(actions, record.Action) {
			return err
		}
		hasAction[record.Action] = true
		return c.tx.Set(append(makeKey(tableHistory, id), key[len(upper):]...), value)
	})
}

// moveName transfers name. A new owner whose site the backup lacks has it once that site is admitted again.
func (c *carryOver) moveName(name string, owner *string, newOwner string) error {
	if *owner == newOwner {
		return nil
	}
	c.Descriptions = append(c.Descriptions, fmt.Sprintf("%s belongs to %s", name, newOwner))
	err := c.tx.Delete(makeUserKey(*owner, name))
	*owner = newOwner
	return errors.Join(err, c.tx.Set(makeUserKey(newOwner, name), nil))
}

func (c *carryOver) restrictCollection(later *pb.Collection) error {
	// After an earlier restore, the name may have another ID.
	access, err := findAccess(c.tx, "", later.Name)
	if err != nil {
		return err
	}
	if access == nil {
		return c.addUnpublishedCollection(later)
	}
	collection := access.Collection
	if !haveSameAgent(collection, later) {
		return nil
	}
	hasAction, err := c.copyHistory(collection.Id, later.Id, "publish", "unpublish", "transfer")
	if err != nil || len(hasAction) == 0 {
		return err
	}
	previous := proto.CloneOf(collection)
	registrationIndex, err := GetRegistrationIndex(c.later, later.Id)
	if err != nil {
		return err
	}
	keepsRegion := region.IsInside(c.sites, collection.Region, later.Region)
	if raftgroup.IsSameHistory(registrationIndex, c.backupIndex) {
		collection.Excludes = later.Excludes
		// Regions that are equal in the backup may differ in a later site.
		keepsRegion = region.IsNarrower(c.sites, collection.Region, later.Region)
	} else {
		// Another history may stem from an earlier backup, and so lack exclusions that nobody has removed.
		collection.Excludes = names.MergeExclusions(collection.Excludes, later.Excludes, nil)
	}
	if !keepsRegion {
		collection.Region = later.Region
	}
	// The backup's index is of an earlier incarnation. If the owner has published again, the agent repeats that.
	if later.Incarnation > collection.Incarnation {
		collection.Unpublished, collection.Incarnation = true, later.Incarnation
	}
	if !proto.Equal(collection, previous) {
		c.Descriptions = append(c.Descriptions, describeCollection(collection))
	}
	if hasAction["transfer"] {
		err = c.moveName(collection.Name, &collection.Owner, later.Owner)
	}
	return errors.Join(err, kv.SetMessage(c.tx, makeKey(tableCollection, collection.Id), collection))
}

// haveSameAgent accepts a nil restored collection.
func haveSameAgent(restored, later *pb.Collection) bool {
	return restored.GetAgentSite() == later.AgentSite && restored.GetAgentName() == later.AgentName
}

func describeCollection(collection *pb.Collection) string {
	if collection.Unpublished {
		return fmt.Sprintf("collection %s is unpublished", collection.Name)
	}
	return fmt.Sprintf("collection %s has region %s and exclusions %q",
		collection.Name, collection.Region, collection.Excludes)
}

// addUnpublishedCollection keeps the name and the options of a collection whose index the backup lacks.
func (c *carryOver) addUnpublishedCollection(collection *pb.Collection) error {
	// The last entries of a replica may be uncommitted, so two replicas can give one ID to different names.
	if _, isTaken, err := c.tx.Get(makeKey(tableHistory, collection.Id, collection.Id)); isTaken || err != nil {
		return err
	}
	publisher, err := membership.GetPublisher(c.tx, collection.AgentSite, collection.AgentName)
	if errcode.Get(err) == errcode.NotFound {
		return nil // The backup lacks its site.
	} else if err != nil {
		return err
	}
	collection.Unpublished, collection.PublisherId, collection.Shard = true, publisher.Id, publisher.Shard
	_, err = c.copyHistory(collection.Id, collection.Id, "publish", "unpublish", "transfer")
	creation := &mutation{
		tx: c.tx, entry: kv.LogEntry{Index: collection.Id},
		command: &pb.SharingCommand{Name: collection.Name, User: collection.Owner},
	}
	return errors.Join(err, creation.claimName(),
		c.tx.Set(makeKey(tablePublisher, publisher.Id, collection.Id), nil),
		kv.SetMessage(c.tx, makeKey(tableCollection, collection.Id), collection))
}

// findRestoredProject returns the project of c.tx that later continues, or nil. After an earlier restore that lacked
// the project, its owner may have created it again under another ID.
func (c *carryOver) findRestoredProject(later *pb.Project) (*pb.Project, error) {
	access, err := findAccess(c.tx, "", later.Name)
	if access == nil || access.Project == nil || err != nil {
		return nil, err
	}
	if access.Project.Id != later.Id {
		creation := &pb.AuditRecord{}
		_, err := kv.GetMessage(c.later, makeKey(tableHistory, later.Id, later.Id), creation)
		if err != nil || creation.User != access.Project.Owner {
			return nil, err
		}
	}
	return access.Project, nil
}

func (c *carryOver) restrictProject(later *pb.Project) error {
	project, err := c.findRestoredProject(later)
	if project == nil {
		return err
	}
	var actions []string
	if project.Id == later.Id {
		actions = []string{"transfer", "delete-tag"}
	}
	// What an earlier restore could not know is missing from later too.
	if isUnconfirmed, err := NeedsConfirmation(c.later, later); err != nil {
		return err
	} else if isUnconfirmed {
		actions = append(actions, "restore")
	}
	hasAction, err := c.copyHistory(project.Id, later.Id, actions...)
	if err == nil && hasAction["delete-tag"] {
		err = c.deleteTags(project)
	}
	if err == nil {
		err = c.copyRemovals(project, later.Id)
	}
	if err == nil && hasAction["transfer"] && project.Owner != later.Owner {
		err = errors.Join((&mutation{tx: c.tx}).deleteGrant(project, later.Owner),
			c.moveName(project.Name, &project.Owner, later.Owner))
	}
	return errors.Join(err, kv.SetMessage(c.tx, makeKey(tableProject, project.Id), project))
}

// deleteTags deletes the tags whose deletion the history records.
func (c *carryOver) deleteTags(project *pb.Project) error {
	return ScanHistory(c.tx, project.Id, func(record *pb.AuditRecord) error {
		if record.Action != "delete-tag" {
			return nil
		}
		key, tag := makeTagKey(project.Id, record.Tag), &pb.Tag{}
		if found, err := kv.GetMessage(c.tx, key, tag); !found || tag.Id > record.ProjectVersion {
			return err
		}
		c.Descriptions = append(c.Descriptions, fmt.Sprintf("tag %s of project %s is deleted", tag.Name, project.Name))
		c.UntaggedProjectIDs = append(c.UntaggedProjectIDs, project.Id)
		project.TagCount--
		project.Version = max(project.Version, record.ProjectVersion)
		project.HoldVersion = max(project.HoldVersion, record.ProjectVersion)
		return c.tx.Delete(key)
	})
}
