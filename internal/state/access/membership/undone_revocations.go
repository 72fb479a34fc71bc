package membership

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
)

const lastChangePrefix = "mC" // + site@kind/name: log index and time, 8 bytes each, from federation version 5 on

// The kind of a revocation of credentials is their role. These are the other kinds.
const (
	// kindCreation is the creation of a user. After a restore it also revokes that name.
	kindCreation = "creation"
	// kindDisabling is `user disable` or `user enable`.
	kindDisabling = "disabling"
	// kindGuestPolicy has no name.
	kindGuestPolicy = "guest-policy"
)

// lastChange is the entry that last changed one subject. It is zero if none has under federation version 5.
type lastChange struct {
	logIndex  uint64
	timeNanos int64
}

func saveLastChange(tx kv.Writer, entry kv.LogEntry, site, kind, name string) error {
	if entry.Version < version.V5 {
		return nil
	}
	value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, entry.Index), uint64(entry.TimeNanos))
	return tx.Set(getMemberKey(lastChangePrefix, site, kind+"/"+name), value)
}

func getLastChange(reader kv.Reader, site, kind, name string) (lastChange, error) {
	value, found, err := reader.Get(getMemberKey(lastChangePrefix, site, kind+"/"+name))
	if !found {
		return lastChange{}, err
	}
	return lastChange{binary.BigEndian.Uint64(value), int64(binary.BigEndian.Uint64(value[8:]))}, err
}

// RecordGuestPolicyChange follows the change of the guest policy of site at entry.
func RecordGuestPolicyChange(tx kv.Writer, entry kv.LogEntry, site string) error {
	return saveLastChange(tx, entry, site, kindGuestPolicy, "")
}

// Revocation is an administrator's `user disable`, `guest forbid` or revocation of credentials that followed a restore.
type Revocation struct {
	// LogIndex and TimeNanos are of the history that has the change. TimeNanos is 0 before federation version 5.
	LogIndex      uint64         `json:"log_index"`
	TimeNanos     int64          `json:"time_ns,omitempty"`
	Site          string         `json:"site"`
	Role          principal.Role `json:"role,omitempty"`
	Name          string         `json:"name,omitempty"`
	IsDisabling   bool           `json:"is_disabling,omitempty"`
	ForbidsGuests bool           `json:"forbids_guests,omitempty"`
	// CaCertificate is the authority of a revoked node. Another authority may use its name again.
	CaCertificate []byte `json:"ca_certificate,omitempty"`
}

func (r Revocation) getLastChange(reader kv.Reader) (lastChange, error) {
	kind := string(r.Role)
	if r.IsDisabling {
		kind = kindDisabling
	} else if r.ForbidsGuests {
		kind = kindGuestPolicy
	}
	return getLastChange(reader, r.Site, kind, r.Name)
}

// ListRevocations returns the revocations of all sites since the first restore. Before federation version 5, the state shows
// neither whether one was repeated, nor whether it was the creation of a user. Of those it returns only the ones of ownSite.
func ListRevocations(reader kv.Reader, ownSite string, forbidsGuests func(site string) (bool, error)) (revocations []Revocation, _ error) {
	registry, err := GetRegistry(reader)
	if err != nil {
		return nil, err
	}
	// What a restore has merged has that restore's index, and stems from the other history.
	isCommandIndex := func(logIndex uint64) bool {
		return raftgroup.IsLaterHistory(logIndex, 0) && logIndex != registry.History.GetFirstIndex() &&
			!slices.ContainsFunc(registry.SkippedIndexes, func(skipped *pb.SkippedIndexes) bool { return skipped.RestoreIndex == logIndex })
	}
	for _, site := range registry.Sites {
		candidates, err := listRestrictions(reader, registry, site)
		isForbidden, policyErr := forbidsGuests(site.Name)
		if err := cmp.Or(err, policyErr); err != nil {
			return nil, err
		}
		if isForbidden {
			candidates = append(candidates, Revocation{Site: site.Name, ForbidsGuests: true})
		}
		for _, candidate := range candidates {
			change, err := candidate.getLastChange(reader)
			if err != nil {
				return nil, err
			}
			if change.logIndex != 0 {
				candidate.LogIndex, candidate.TimeNanos = change.logIndex, change.timeNanos
			}
			if isCommandIndex(candidate.LogIndex) && (change.logIndex != 0 || site.Name == ownSite) {
				revocations = append(revocations, candidate)
			}
		}
	}
	return revocations, nil
}

// listRestrictions returns the revoked credentials and the disabled users of site, each with an upper bound of its log index.
func listRestrictions(reader kv.Reader, registry *pb.SiteRegistry, site *pb.Site) (restrictions []Revocation, _ error) {
	for _, stored := range site.Revocations {
		revocation := Revocation{LogIndex: stored.MinGeneration, Site: site.Name, Role: principal.Role(stored.Role), Name: stored.Name}
		creation, err := getLastChange(reader, site.Name, kindCreation, stored.Name)
		if err != nil {
			return nil, err
		}
		if stored.MinGeneration == math.MaxUint64 {
			revocation.LogIndex, revocation.CaCertificate = registry.Version, site.CaCertificate
		}
		// The revocation of a user covers the agents.
		if revocation.Role != principal.RoleAgent && stored.MinGeneration != creation.logIndex {
			restrictions = append(restrictions, revocation)
		}
	}
	err := ScanUsers(reader, site.Name, func(user *pb.User) error {
		if name, _, _ := strings.Cut(user.Address, "@"); user.Disabled {
			restrictions = append(restrictions, Revocation{LogIndex: user.Version, Site: site.Name, Role: principal.RoleUser, Name: name, IsDisabling: true})
		}
		return nil
	})
	return restrictions, err
}

// FindCommand returns the command that repeats r in the state of another history. It returns nil if that has a later change
// of the same subject, such as the repetition by another core, or has created the user later.
func (r Revocation) FindCommand(reader kv.Reader) (*pb.AccessCommand, error) {
	registry, err := GetRegistry(reader)
	change, changeErr := r.getLastChange(reader)
	creation, creationErr := getLastChange(reader, r.Site, kindCreation, r.Name)
	if err := cmp.Or(err, changeErr, creationErr); err != nil {
		return nil, err
	}
	if r.Role == principal.RoleUser {
		change.timeNanos = max(change.timeNanos, creation.timeNanos)
	}
	site := FindSite(registry, r.Site)
	if site == nil || r.TimeNanos != 0 && change.timeNanos > r.TimeNanos || r.Role.IsSiteNode() && !bytes.Equal(r.CaCertificate, site.CaCertificate) {
		return nil, nil
	}
	command := &pb.MembershipCommand{ActorSite: r.Site}
	switch {
	case r.ForbidsGuests:
		return &pb.AccessCommand{Command: &pb.AccessCommand_Sharing{Sharing: &pb.SharingCommand{
			Actor:   &pb.Subject{Site: r.Site, Role: string(principal.RoleAdmin), Name: AdminName, Generation: principal.AuthorityGeneration},
			Command: &pb.SharingCommand_SetGuestPolicy{SetGuestPolicy: pb.GuestPolicy_GUEST_POLICY_FORBIDDEN},
		}}}, nil
	case r.IsDisabling:
		command.Command = &pb.MembershipCommand_SetUserDisabled{SetUserDisabled: &pb.SetUserDisabledRequest{Name: r.Name, Disabled: true}}
	default:
		request := &pb.RevokeCredentialsRequest{Name: r.Name}
		if r.Role.IsSiteNode() {
			request.NodeRole = string(r.Role)
		}
		command.Command = &pb.MembershipCommand_RevokeCredentials{RevokeCredentials: request}
	}
	return WrapCommand(command), nil
}
