package sharing

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// A guest is a grant to guest:ID. No user has its principal's name, so only GetGuestAccess gives it a role. A change
// that could be undone deletes the guests that it invalidates, so that none returns.

const (
	// maxGuestCount bounds the guests of a project, which each of its revocations checks.
	maxGuestCount = 256
	maxLabelSize  = 200
)

// ErrUnknownGuest is the one error for a guest that has never existed or has ended.
var ErrUnknownGuest = errcode.New(errcode.NotFound, "the guest does not exist, or its access has ended")

// getGuestHolder returns the user under which tableUser has the guests of creator.
func getGuestHolder(creator string) string { return names.GuestPrefix + creator }

func getCreator(guest *pb.Guest) string { return principal.FromSubject(guest.Creator).GetAddress() }

func hashAuthority(registry *pb.SiteRegistry, siteName string) []byte {
	hash := sha256.Sum256(membership.FindSite(registry, siteName).GetCaCertificate())
	return hash[:]
}

func (m *mutation) addGuest(request *pb.Grant) (*pb.SharingResult, error) {
	access, err := m.getGrantor()
	if err != nil {
		return nil, err
	}
	guest := request.GetGuest()
	if err := cmp.Or(access.RequireProject(RoleManager), validateText("label", guest.GetLabel(), maxLabelSize)); err != nil {
		return nil, err
	}
	if len(guest.GetSecretHash()) != sha256.Size || request.ExpiresNs == 0 || m.command.Actor == nil {
		return nil, errcode.New(errcode.Invalid, "a guest needs the hash of a secret, an expiry and a creator")
	}
	tag, err := GetTag(m.tx, access.Project, guest.Tag)
	if err != nil {
		return nil, err
	}
	grant := &pb.Grant{User: names.GetGuestName(guest.SecretHash), ExpiresNs: request.ExpiresNs, Guest: guest}
	guestKey := append(makeKey(tableGuest), grant.User...)
	if _, isKnown, err := m.tx.Get(guestKey); isKnown || err != nil {
		return nil, cmp.Or(err, errcode.New(errcode.Conflict, "%s exists or has ended, and a secret is used once", grant.User))
	}
	if tag.Id != guest.TagId {
		return nil, errcode.New(errcode.Conflict, "tag %q of project %q was deleted after the request had read it", tag.Name, access.Name)
	}
	registry, err := membership.GetRegistry(m.tx)
	if err != nil {
		return nil, err
	}
	guest.Creator, guest.LogIndex, guest.AuthorityHash = m.command.Actor, m.entry.Index, hashAuthority(registry, m.command.Actor.Site)
	trustsManagers := m.entry.Version < version.V5 || hasOriginalOwner(access.Project)
	if err := cmp.Or(m.checkGrant(access, grant, nil), checkGuestPolicies(m.tx, access.Project, guest, trustsManagers)); err != nil {
		return nil, err
	}
	if err := cmp.Or(m.tx.Set(guestKey, binary.BigEndian.AppendUint64(nil, access.GetID())), m.storeGrant(access, grant)); err != nil {
		return nil, err
	}
	return m.saveProject(access.Project, &pb.AuditRecord{
		Action: "grant", TargetUser: grant.User, Role: RoleReader.String(), Tag: tag.Name, ExpiresNs: grant.ExpiresNs,
	})
}

// findGuest returns the project and the stored grant of guest:ID, or a nil grant.
func findGuest(reader kv.Reader, guestName string) (*Access, *pb.Grant, error) {
	value, found, err := reader.Get(append(makeKey(tableGuest), guestName...))
	if !found {
		return nil, nil, err
	}
	access, err := loadAccess(reader, binary.BigEndian.Uint64(value))
	if err != nil {
		return nil, nil, err
	}
	grant, err := getGrant(reader, access.GetID(), guestName)
	return access, grant, err
}

// isGuestValid reports whether guest has not ended.
func isGuestValid(reader kv.Reader, projectID uint64, guest *pb.Guest) (bool, error) {
	creator, err := findValidCreator(reader, projectID, guest)
	return creator != nil, err
}

// findValidCreator returns the role of the creator of guest, or nil unless the tag exists, and the creator has the same
// credentials and may grant. A suspended group counts, because its confirmation returns that right.
func findValidCreator(reader kv.Reader, projectID uint64, guest *pb.Guest) (*Access, error) {
	creator, err := loadAccess(reader, projectID)
	if err != nil {
		return nil, err
	}
	registry, err := membership.GetRegistry(reader)
	tag, tagErr := GetTag(reader, creator.Project, guest.Tag)
	err = cmp.Or(err, tagErr, creator.loadRole(reader, getCreator(guest)),
		membership.VerifyAccess(reader, principal.FromSubject(guest.Creator), getCreator(guest)))
	if errcode.IsRefusal(err) {
		return nil, nil
	}
	mayGrant := creator.Role >= RoleManager || len(creator.listGroups(isManagerGrant)) > 0
	if err != nil || tag.Id != guest.TagId || !mayGrant || !bytes.Equal(guest.AuthorityHash, hashAuthority(registry, guest.Creator.Site)) {
		return nil, err
	}
	return creator, nil
}

// GetGuestAccess returns the role of guest:ID of site on its project, and its grant. It fails with ErrUnknownGuest, or
// with errcode.Denied while an owner or a site forbids the guest, or its creator's group is suspended. No error has a name.
func GetGuestAccess(reader kv.Reader, site, guestName string) (*Access, *pb.Grant, error) {
	access, grant, err := findGuest(reader, guestName)
	if grant == nil || grant.Guest.Creator.Site != site {
		return nil, nil, cmp.Or(err, ErrUnknownGuest)
	}
	if creator, err := findValidCreator(reader, access.GetID(), grant.Guest); creator == nil {
		return nil, nil, cmp.Or(err, ErrUnknownGuest)
	} else if creator.Role < RoleManager {
		return nil, nil, errcode.New(errcode.Denied, "the guest is suspended after a restore of the metadata")
	}
	// A user who has the name of the guest's principal would lend it all their rights.
	if _, err := membership.GetUser(reader, names.ToGuestUserName(guestName)+"@"+site); errcode.Get(err) != errcode.NotFound {
		return nil, nil, cmp.Or(err, ErrUnknownGuest)
	}
	if err := checkGuestPolicies(reader, access.Project, grant.Guest, keepsGuestsOfManagers(access.Project)); errcode.IsRefusal(err) {
		return nil, nil, errcode.New(errcode.Denied, "an owner or a site of these files does not allow guests")
	} else if err != nil {
		return nil, nil, err
	}
	access.User, access.Role, access.Guest = guestName, RoleReader, grant.Guest
	return access, grant, nil
}

// AuthenticateGuest is GetGuestAccess for the holder of a secret. It does not wait for the log to expire the grant.
func AuthenticateGuest(reader kv.Reader, site string, secretHash []byte, nowNanos int64) (*Access, *pb.Grant, error) {
	guestName := names.GetGuestName(secretHash)
	_, grant, err := findGuest(reader, guestName)
	if grant == nil || subtle.ConstantTimeCompare(grant.Guest.SecretHash, secretHash) != 1 || grant.ExpiresNs <= nowNanos {
		return nil, nil, cmp.Or(err, ErrUnknownGuest)
	}
	return GetGuestAccess(reader, site, guestName)
}

// endInvalidGuests follows a change of the name with access that may have taken the right to grant from user.
func (m *mutation) endInvalidGuests(access *Access, user string) error {
	if m.entry.Version < version.V4 || access.Collection != nil {
		return nil
	}
	if m.guestChecks != nil {
		return m.guestChecks.addGuests(m.tx, access, user)
	}
	if access.Project != nil {
		return m.endInvalidProjectGuests(access)
	}
	return m.endInvalidGuestsOf(user)
}

func (m *mutation) endInvalidProjectGuests(access *Access) error {
	grants, err := listStoredGrants(m.tx, access.GetID(), names.GuestPrefix)
	for i := 0; i < len(grants) && err == nil; i++ {
		err = m.endGuestIfInvalid(access, grants[i])
	}
	return err
}

func (m *mutation) endInvalidGuestsOf(creator string) error {
	guestNames, err := listIndexedNames(m.tx, getGuestHolder(creator))
	if err != nil {
		return err
	}
	return m.endNamedGuestsIfInvalid(guestNames)
}

func (m *mutation) endNamedGuestsIfInvalid(guestNames []string) error {
	for _, guestName := range guestNames {
		access, grant, err := findGuest(m.tx, guestName)
		if grant != nil {
			err = m.endGuestIfInvalid(access, grant)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// endGuestIfInvalid needs no fence and no new project version, because tableGuest refuses the same guest for ever.
func (m *mutation) endGuestIfInvalid(access *Access, grant *pb.Grant) error {
	if isValid, err := isGuestValid(m.tx, access.GetID(), grant.Guest); isValid || err != nil {
		return err
	}
	return cmp.Or(m.deleteGrant(access, grant.User), m.appendHistory(access.GetID(), &pb.AuditRecord{
		Action: "revoke", Name: access.Name, IsProject: true, ProjectVersion: access.Project.Version,
		TargetUser: grant.User, Tag: grant.Guest.Tag,
	}))
}

// EndGuests follows an accepted membership command. It deletes the guests of a user whom that has disabled or revoked.
func EndGuests(tx kv.Writer, entry kv.LogEntry, command *pb.MembershipCommand) error {
	userName := cmp.Or(command.GetSetUserDisabled().GetName(), command.GetRevokeCredentials().GetName())
	if entry.Version < version.V4 || userName == "" {
		return nil
	}
	return (&mutation{tx: tx, entry: entry, command: &pb.SharingCommand{}}).endInvalidGuestsOf(userName + "@" + command.ActorSite)
}

// ListVisibleGrants is ListGrants for the user of access. Only managers see guests, whose labels may name reviewers.
func ListVisibleGrants(reader kv.Reader, access *Access) ([]*pb.Grant, error) {
	grants, err := ListGrants(reader, access.GetID())
	return slices.DeleteFunc(grants, func(grant *pb.Grant) bool { return grant.Guest != nil && access.Role < RoleManager }), err
}
