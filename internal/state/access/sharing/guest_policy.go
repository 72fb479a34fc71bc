package sharing

import (
	"cmp"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

func makeSitePolicyKey(site string) []byte { return append(makeKey(tableGuestPolicy, 0), site...) }

func getGuestPolicy(reader kv.Reader, key []byte) (pb.GuestPolicy, error) {
	value, found, err := reader.Get(key)
	if !found {
		return pb.GuestPolicy_GUEST_POLICY_DEFAULT, err
	}
	return pb.GuestPolicy(value[0]), err
}

// GetSiteGuestPolicy returns what the administrators of site have set.
func GetSiteGuestPolicy(reader kv.Reader, site string) (pb.GuestPolicy, error) {
	return getGuestPolicy(reader, makeSitePolicyKey(site))
}

// GetCollectionGuestPolicy returns what an owner of the collection with id has set.
func GetCollectionGuestPolicy(reader kv.Reader, id uint64) (pb.GuestPolicy, error) {
	return getGuestPolicy(reader, makeKey(tableGuestPolicy, id))
}

func (m *mutation) storeGuestPolicy(key []byte, policy pb.GuestPolicy) error {
	if pb.GuestPolicy_name[int32(policy)] == "" {
		return errcode.New(errcode.Invalid, "guest policy %d is unknown", policy)
	}
	return m.tx.Set(key, []byte{byte(policy)})
}

func (m *mutation) isSitePolicy() bool {
	_, isPolicy := m.command.Command.(*pb.SharingCommand_SetGuestPolicy)
	return isPolicy && m.command.Name == "" && m.command.Actor.GetRole() == string(principal.RoleAdmin)
}

func (m *mutation) setSiteGuestPolicy(policy pb.GuestPolicy) (*pb.SharingResult, error) {
	if err := m.storeGuestPolicy(makeSitePolicyKey(m.command.Actor.Site), policy); err != nil {
		return nil, err
	}
	return &pb.SharingResult{}, membership.RecordGuestPolicyChange(m.tx, m.entry, m.command.Actor.Site)
}

func (m *mutation) setCollectionGuestPolicy(policy pb.GuestPolicy) (*pb.SharingResult, error) {
	collection, err := GetOwnedCollection(m.tx, m.command.User, m.command.Name)
	if err != nil {
		return nil, err
	}
	if err := m.storeGuestPolicy(makeKey(tableGuestPolicy, collection.Id), policy); err != nil {
		return nil, err
	}
	record := &pb.AuditRecord{Action: "allow-guests", Name: collection.Name}
	if policy == pb.GuestPolicy_GUEST_POLICY_FORBIDDEN {
		record.Action = "forbid-guests"
	}
	return &pb.SharingResult{}, m.appendHistory(collection.Id, record)
}

// hasOriginalOwner reports whether project was created under version.V5 or later, and has never been transferred. Only
// then has its owner chosen its managers in the knowledge that they can create guests: a transfer needs no acceptance.
func hasOriginalOwner(project *pb.Project) bool { return project.OwnerStartIndex == project.Id }

// keepsGuestsOfManagers is hasOriginalOwner for existing guests, which an upgrade to version.V5 does not refuse.
func keepsGuestsOfManagers(project *pb.Project) bool {
	return hasOriginalOwner(project) || project.OwnerStartIndex == 0 && !project.WasTransferred
}

// checkGuestPolicies returns errcode.Denied unless the site of guest allows guests, and so do each collection of its
// tag, the site of that collection's owner and the site of its agent. With trustsManagers, the collections of the owner
// of project allow them by default.
func checkGuestPolicies(reader kv.Reader, project *pb.Project, guest *pb.Guest, trustsManagers bool) error {
	sites := []string{guest.Creator.Site}
	for _, id := range guest.CollectionIds {
		collection, err := GetCollection(reader, id)
		policy, policyErr := GetCollectionGuestPolicy(reader, id)
		if err := cmp.Or(err, policyErr); err != nil {
			return err
		}
		// A contributor has agreed to the project's grants within the federation, and not to readers outside it.
		isOwn := trustsManagers && collection.Owner == project.Owner || collection.Owner == getCreator(guest)
		if policy == pb.GuestPolicy_GUEST_POLICY_FORBIDDEN || policy == pb.GuestPolicy_GUEST_POLICY_DEFAULT && !isOwn {
			return errcode.New(errcode.Denied, "tag %q has files of collection %q, whose owner %s must first run "+
				"'fedstore guest allow %[2]s'", guest.Tag, collection.Name, collection.Owner)
		}
		_, ownerSite, _ := strings.Cut(collection.Owner, "@")
		sites = append(sites, ownerSite, collection.AgentSite)
	}
	slices.Sort(sites)
	for _, site := range slices.Compact(sites) {
		if policy, err := GetSiteGuestPolicy(reader, site); policy == pb.GuestPolicy_GUEST_POLICY_FORBIDDEN || err != nil {
			return cmp.Or(err, errcode.New(errcode.Denied, "the administrators of site %s forbid guests", site))
		}
	}
	return nil
}
