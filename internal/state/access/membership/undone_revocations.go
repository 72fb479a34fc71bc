package membership

import (
	"math"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

// Revocation is a `user disable`, or a revocation of credentials, that followed a restore.
type Revocation struct {
	// LogIndex is of the history that has the change.
	LogIndex    uint64         `json:"log_index"`
	Role        principal.Role `json:"role"`
	Name        string         `json:"name"`
	IsDisabling bool           `json:"is_disabling,omitempty"`
}

// ListRevocations returns the revocations that the administrators of siteName may have made since the first restore. The
// creation of a user after a restore revokes that name too, and the state does not tell the two apart.
func ListRevocations(reader kv.Reader, siteName string) (revocations []Revocation, _ error) {
	registry, err := GetRegistry(reader)
	if err != nil {
		return nil, err
	}
	// What a restore has merged has that restore's index, and stems from the other history.
	isCommandIndex := func(logIndex uint64) bool {
		return raftgroup.IsLaterHistory(logIndex, 0) && logIndex != registry.History.GetFirstIndex() &&
			!slices.ContainsFunc(registry.SkippedIndexes, func(skipped *pb.SkippedIndexes) bool { return skipped.RestoreIndex == logIndex })
	}
	for _, revocation := range FindSite(registry, siteName).GetRevocations() {
		role, logIndex := principal.Role(revocation.Role), revocation.MinGeneration
		if logIndex == math.MaxUint64 {
			logIndex = registry.Version
		} else if !isCommandIndex(logIndex) || role == principal.RoleAgent { // The revocation of a user covers the agents.
			continue
		}
		revocations = append(revocations, Revocation{LogIndex: logIndex, Role: role, Name: revocation.Name})
	}
	err = ScanUsers(reader, siteName, func(user *pb.User) error {
		if name, _, _ := strings.Cut(user.Address, "@"); user.Disabled && isCommandIndex(user.Version) {
			revocations = append(revocations, Revocation{LogIndex: user.Version, Role: principal.RoleUser, Name: name, IsDisabling: true})
		}
		return nil
	})
	return revocations, err
}

// NewCommand returns the command that repeats r for siteName.
func (r Revocation) NewCommand(siteName string) *pb.MembershipCommand {
	if r.IsDisabling {
		request := &pb.SetUserDisabledRequest{Name: r.Name, Disabled: true}
		return &pb.MembershipCommand{ActorSite: siteName, Command: &pb.MembershipCommand_SetUserDisabled{SetUserDisabled: request}}
	}
	request := &pb.RevokeCredentialsRequest{Name: r.Name}
	if r.Role.IsSiteNode() {
		request.NodeRole = string(r.Role)
	}
	return &pb.MembershipCommand{ActorSite: siteName, Command: &pb.MembershipCommand_RevokeCredentials{RevokeCredentials: request}}
}
