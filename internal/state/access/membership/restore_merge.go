package membership

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
)

// Survivor is what one surviving node or replica knows of the access group, in any history.
type Survivor struct {
	Registry *pb.SiteRegistry
	// State is nil unless the survivor is a replica.
	State kv.Reader
}

// IncludesChange reports whether registry includes the change of the registry that the entry at logIndex has made:
// its history has that entry, or an earlier restore has merged it.
func IncludesChange(registry *pb.SiteRegistry, logIndex uint64) bool {
	return logIndex <= registry.Version && !slices.ContainsFunc(registry.SkippedIndexes, func(skipped *pb.SkippedIndexes) bool {
		return skipped.KnownIndex < logIndex && logIndex < skipped.RestoreIndex
	})
}

// merger is one call of MergeSurvivors.
type merger struct {
	*transaction
	// source is the registry before the restore.
	source       *pb.SiteRegistry
	descriptions []string
}

// MergeSurvivors gives the restored state in tx, whose registry was source, what decides who may confirm it: the
// expulsions, departures, authorities, revocations and disabled users of survivors, which are ordered newest first. It
// describes the changes, and precedes PrepareRestore.
func MergeSurvivors(
	tx kv.Writer, entry kv.LogEntry, source *pb.SiteRegistry, survivors []Survivor,
) (descriptions []string, _ error) {
	registry, err := GetRegistry(tx)
	if err != nil {
		return nil, err
	}
	m := &merger{transaction: &transaction{Writer: tx, entry: entry, registry: registry}, source: source}
	var laterRegistries []*pb.SiteRegistry
	hasIdentity := map[string]bool{}
	for i, survivor := range survivors {
		isLater := !IncludesChange(source, survivor.Registry.Version)
		if isLater {
			laterRegistries = append(laterRegistries, survivor.Registry)
		}
		// The first survivor has the history that the nodes follow, even if an undone one has higher indexes.
		isCurrent := isLater && (i == 0 || survivor.Registry.Version > source.Version)
		for _, site := range registry.Sites {
			other := FindSite(survivor.Registry, site.Name)
			if other.GetId() != site.Id {
				continue
			}
			if isCurrent && !hasIdentity[site.Name] {
				hasIdentity[site.Name] = true
				m.mergeIdentity(site, other)
			}
			m.mergeExpulsion(site, other)
			m.mergeDepartureTime(site, other, isLater)
			err := m.mergeRevocations(site, other)
			if err == nil && isLater {
				err = m.mergeDisabledUsers(site, other, survivor, survivors[:i])
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return m.descriptions, cmp.Or(m.saveLaterSites(laterRegistries), kv.SetMessage(tx, []byte(registryKey), registry))
}

func (m *merger) addDescription(format string, arguments ...any) {
	m.descriptions = append(m.descriptions, fmt.Sprintf(format, arguments...))
}

// mergeIdentity takes the reversible changes, for which only the newest record of the site is right.
func (m *merger) mergeIdentity(site, newest *pb.Site) {
	if !bytes.Equal(site.CaCertificate, newest.CaCertificate) {
		m.addDescription("site %s has a new authority", site.Name)
		site.CaCertificate = newest.CaCertificate
		site.Revocations = slices.DeleteFunc(site.Revocations, isNodeRevocation)
	}
	site.CoreAddress, site.GatewayAddresses = newest.CoreAddress, newest.GatewayAddresses
	if HasLeft(newest) && !HasLeft(site) && newest.ExpulsionIndex == 0 && site.ExpulsionIndex == 0 {
		m.addDescription("site %s has left", site.Name)
		site.Leaving, site.IsLeavePending = true, false
		m.retireSite(site)
	}
}

func isNodeRevocation(revocation *pb.CredentialRevocation) bool {
	return principal.Role(revocation.Role).IsSiteNode()
}

func (m *merger) retireSite(site *pb.Site) {
	site.Retired, site.State, site.AwayStartNs, site.AwayEndNs = true, pb.SiteState_SITE_STATE_LOST, 0, 0
	m.registry.Voters = slices.DeleteFunc(m.registry.Voters, func(name string) bool { return name == site.Name })
}

// mergeDepartureTime makes the state of site begin no earlier than the last time at which a survivor shows it as a member.
// PrepareRestore keeps that time only for a lost site.
func (m *merger) mergeDepartureTime(site, other *pb.Site, isLater bool) {
	if other.State == pb.SiteState_SITE_STATE_LOST {
		site.StateSinceNs = max(site.StateSinceNs, other.StateSinceNs)
	} else if isLater {
		site.StateSinceNs = m.entry.TimeNanos
	}
}

func (m *merger) mergeExpulsion(site, other *pb.Site) {
	if other.ExpulsionIndex != 0 && site.ExpulsionIndex == 0 {
		m.addDescription("site %s is expelled", site.Name)
		site.ExpulsionIndex, site.ExpulsionApprovals = other.ExpulsionIndex, other.ExpulsionApprovals
		site.Leaving, site.IsLeavePending, site.AwayStartNs, site.AwayEndNs = true, false, 0, 0
		if isMember(site) && site.State != pb.SiteState_SITE_STATE_UNREACHABLE {
			site.State = pb.SiteState_SITE_STATE_DRAINING
		}
	}
	if other.Expelled {
		site.Expelled, site.Leaving, site.IsLeavePending = true, true, false
		m.retireSite(site)
	}
}

func (m *merger) mergeRevocations(site, other *pb.Site) error {
	site.AdminRevocationIndex = max(site.AdminRevocationIndex, other.AdminRevocationIndex)
	for _, revocation := range other.Revocations {
		hasSameName := func(own *pb.CredentialRevocation) bool {
			return own.Role == revocation.Role && own.Name == revocation.Name
		}
		coversRevocation := func(own *pb.CredentialRevocation) bool {
			return hasSameName(own) && (own.MinGeneration == revocation.MinGeneration || own.MinGeneration >= m.entry.Index ||
				own.MinGeneration > revocation.MinGeneration && IncludesChange(m.source, revocation.MinGeneration))
		}
		// A new authority frees the names of nodes.
		isVoid := isNodeRevocation(revocation) && !bytes.Equal(site.CaCertificate, other.CaCertificate)
		if isVoid || slices.ContainsFunc(site.Revocations, coversRevocation) {
			continue
		}
		// The generations of two histories have no order, so it covers all credentials that precede the restore.
		site.Revocations = append(slices.DeleteFunc(site.Revocations, hasSameName), &pb.CredentialRevocation{
			Role: revocation.Role, Name: revocation.Name, MinGeneration: max(revocation.MinGeneration, m.entry.Index),
		})
		m.addDescription("credentials of %s %s@%s are revoked", revocation.Role, revocation.Name, site.Name)
		if principal.Role(revocation.Role) == principal.RoleUser {
			if err := m.advanceUser(site, revocation.Name); err != nil {
				return err
			}
		}
	}
	return nil
}

// advanceUser makes the next credentials of a user valid after a merged revocation. That revocation may have unbound
// the account at the identity provider, so an administrator must allow it again.
func (m *merger) advanceUser(site *pb.Site, name string) error {
	key, user := getMemberKey(userPrefix, site.Name, name), &pb.User{}
	if found, err := kv.GetMessage(m, key, user); !found {
		return err
	}
	user.Version, user.AccountDigest, user.SealedSession = m.entry.Index, nil, nil
	return kv.SetMessage(m, key, user)
}

// mergeDisabledUsers also creates a disabled user whom the restored state lacks. other is site in the registry of survivor.
func (m *merger) mergeDisabledUsers(site, other *pb.Site, survivor Survivor, newerSurvivors []Survivor) error {
	userNames := slices.Clone(other.DisabledUsers)
	// The registry lacks the users that were disabled before federation version 3.
	if survivor.State != nil {
		err := ScanUsers(survivor.State, site.Name, func(user *pb.User) error {
			if name, _, _ := strings.Cut(user.Address, "@"); user.Disabled {
				userNames = append(userNames, name)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	for _, name := range userNames {
		showsEnabled := func(newer Survivor) bool {
			newerSite := FindSite(newer.Registry, site.Name)
			return newer.Registry.Version > survivor.Registry.Version && raftgroup.IsSameHistory(newer.Registry.Version, survivor.Registry.Version) &&
				newerSite.GetId() == site.Id && !slices.Contains(newerSite.DisabledUsers, name)
		}
		if slices.Contains(other.DisabledUsers, name) && slices.ContainsFunc(newerSurvivors, showsEnabled) {
			continue
		}
		key, user := getMemberKey(userPrefix, site.Name, name), &pb.User{}
		if _, err := kv.GetMessage(m, key, user); err != nil {
			return err
		} else if user.Disabled {
			continue
		}
		site.DisabledUsers = append(site.DisabledUsers, name)
		user.Address, user.Disabled = name+"@"+site.Name, true
		m.addDescription("user %s is disabled", user.Address)
		if err := kv.SetMessage(m, key, user); err != nil {
			return err
		}
	}
	return nil
}

// recordDisabledUser keeps Site.disabled_users equal to the state of a user of the actor's site.
func (t *transaction) recordDisabledUser(name string, isDisabled bool) error {
	site := FindSite(t.registry, t.actorSite)
	if t.entry.Version < version.V3 || slices.Contains(site.DisabledUsers, name) == isDisabled {
		return nil
	}
	site.DisabledUsers = slices.DeleteFunc(site.DisabledUsers, func(other string) bool { return other == name })
	if isDisabled {
		site.DisabledUsers = append(site.DisabledUsers, name)
	}
	_, err := t.saveRegistry()
	return err
}
