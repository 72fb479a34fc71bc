package membership

import (
	"bytes"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
)

func getNodeKey(node principal.Principal) []byte {
	return getMemberKey(nodePrefix, node.Site, string(node.Role)+"/"+node.Name)
}

// GetNodeRecord returns the record of a store, gateway or agent, which is empty for an unused name.
func GetNodeRecord(reader kv.Reader, node principal.Principal) (*pb.NodeRecord, error) {
	record := &pb.NodeRecord{}
	_, err := kv.GetMessage(reader, getNodeKey(node), record)
	return record, err
}

// VerifyEpoch returns errcode.Unavailable if an instance of node holds a later epoch than epoch.
func VerifyEpoch(reader kv.Reader, node principal.Principal, epoch uint64) error {
	record, err := GetNodeRecord(reader, node)
	if err == nil && epoch < record.Epoch {
		return errcode.New(errcode.Unavailable, "this instance of %s is fenced: it has epoch %d, expected %d",
			node, epoch, record.Epoch)
	}
	return err
}

// IsFenced reports whether claim comes from a copy of a node that only an administrator can make the
// holder: one that was refused before, or whose state predates the holder's epoch. That keeps two copies
// from taking turns.
func IsFenced(record *pb.NodeRecord, role principal.Role, claim *pb.ClaimEpochRequest) bool {
	holder, claimant := record.Holder, claim.Instance
	switch {
	case claim.PreviousEpoch > record.Epoch && !claim.IsWaiting:
		return false // A recovery of the metadata has lost the claimant's epoch.
	case holder == nil:
		// An enrolment clears the holder, and revokes the earlier credentials of an agent only.
		hasEarlierKey := role.IsSiteNode() && len(record.PublicKey) > 0 && !bytes.Equal(record.PublicKey, claimant.PublicKey)
		return hasEarlierKey && (claim.IsFenced || 0 < claim.PreviousEpoch && claim.PreviousEpoch < record.Epoch)
	case claim.IsFenced:
		// One history gives an epoch to one instance. So a claimant that holds the holder's epoch took it in a
		// discarded history, and was not superseded.
		return claim.IsWaiting || claim.PreviousEpoch != record.Epoch
	case role.IsSiteNode() && claim.PreviousEpoch == 0 && !bytes.Equal(holder.PublicKey, claimant.PublicKey):
		return false // The site's administrator has installed the node again.
	default:
		// The holder's own installation has an earlier epoch after a crash, or a return to an old image.
		return claim.PreviousEpoch < record.Epoch && !principal.IsSameInstallation(holder, claimant)
	}
}

// getOwnNode returns a node of the actor's site, and its record.
func (t *transaction) getOwnNode(role, name string) (node principal.Principal, _ *pb.NodeRecord, _ error) {
	node = principal.Principal{Site: t.actorSite, Role: principal.Role(role), Name: name}
	if !node.Role.HasInstanceEpoch() {
		return node, nil, errcode.New(errcode.Invalid, "role %.80q is not agent, store or gateway", role)
	}
	if err := principal.ValidateName(role, name); err != nil {
		return node, nil, err
	}
	record, err := GetNodeRecord(t, node)
	return node, record, err
}

func (t *transaction) claimEpoch(actor principal.Principal, command *pb.ClaimEpochCommand) (*pb.NodeRecord, error) {
	node, record, err := t.getOwnNode(string(actor.Role), actor.Name)
	switch {
	case err != nil:
		return nil, err
	case command.Instance.GetId() == "":
		return nil, errcode.New(errcode.Invalid, "the instance of %s has no id", node)
	case record.Holder.GetId() == command.Instance.Id:
		return record, nil
	case record.Epoch != command.ExpectedEpoch:
		return nil, errcode.New(errcode.Conflict, "%s has epoch %d, expected %d", node, record.Epoch, command.ExpectedEpoch)
	}
	record.Epoch = max(record.Epoch, command.PreviousEpoch) + 1
	record.Holder, record.SelectedCopyId = command.Instance, ""
	return record, kv.SetMessage(t, getNodeKey(node), record)
}

func (t *transaction) selectInstance(request *pb.SelectInstanceRequest) (*pb.NodeRecord, error) {
	node, record, err := t.getOwnNode(request.Role, request.Name)
	if err != nil {
		return nil, err
	}
	if record.Holder == nil && (t.entry.Version < version.V3 || record.Epoch == 0) {
		return nil, errcode.New(errcode.NotFound, "no instance of %s holds an epoch", node)
	}
	record.SelectedCopyId = request.CopyId
	if t.entry.Version < version.V4 && record.Holder != nil && request.CopyId == principal.GetCopyID(record.Holder) {
		record.SelectedCopyId = ""
	}
	return record, kv.SetMessage(t, getNodeKey(node), record)
}

// registerNode refuses a name that is in use, unless request replaces its node.
func (t *transaction) registerNode(request *pb.RegisterNodeRequest) (*pb.NodeRecord, error) {
	node, record, err := t.getOwnNode(request.Role, request.Name)
	if err != nil {
		return nil, err
	}
	if len(record.PublicKey) > 0 && bytes.Equal(record.PublicKey, request.PublicKey) {
		return record, nil // The request is repeated.
	}
	isAgent, isInUse := node.Role == principal.RoleAgent, record.Epoch > 0 || len(record.PublicKey) > 0
	if isAgent {
		_, err := GetPublisher(t, node.Site, node.Name)
		if err != nil && errcode.Get(err) != errcode.NotFound {
			return nil, err
		}
		isInUse = err == nil
		// This writes nothing for a name that is in use.
		owner := request.Owner
		registration := &pb.RegisterPublisherRequest{
			Name: node.Name, OwnerName: owner.GetName(), OwnerGeneration: owner.GetGeneration(),
		}
		if _, err := t.registerPublisher(registration); err != nil {
			return nil, err
		}
	}
	node.Generation = record.Generation
	isRevoked := principal.VerifyNotRevoked(FindSite(t.registry, node.Site), node) != nil
	if mayReplace := request.Replace || request.ReplaceIfRevoked && isRevoked; isInUse && !mayReplace {
		return nil, errcode.New(errcode.Conflict,
			"%s name %q is in use at %s; choose another with --name, or pass --replace to take that %[1]s's place",
			node.Role, node.Name, node.Site)
	}
	record = &pb.NodeRecord{Epoch: record.Epoch, PublicKey: request.PublicKey}
	if isAgent {
		record.Generation = t.entry.Index
	}
	// A restore may have lost an earlier agent with this name, whose certificate would act for the new owner.
	mayBeLost := t.entry.Version >= version.V3 && raftgroup.IsLaterHistory(t.entry.Index, 0)
	if isAgent && (isInUse || mayBeLost) {
		t.addRevocation(principal.RoleAgent, node.Name)
		if _, err := t.saveRegistry(); err != nil {
			return nil, err
		}
	}
	return record, kv.SetMessage(t, getNodeKey(node), record)
}
