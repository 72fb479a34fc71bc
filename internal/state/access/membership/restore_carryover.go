package membership

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
)

// carryOver is one call of CarryOver.
type carryOver struct {
	kv.Writer
	directory *pb.Directory
	changes   []string
}

// CarryOver gives the backup in tx what surviving nodes know of later expulsions, plans, limits, authorities,
// addresses, revocations, users, agents and instances, and describes the changes. laterStates are access states that
// are ahead of the backup. It enables no user, and precedes PrepareRestore.
func CarryOver(tx kv.Writer, directories []*pb.Directory, laterStates []kv.Reader) (changes []string, _ error) {
	directory, err := GetDirectory(tx)
	if err != nil {
		return nil, err
	}
	c := &carryOver{Writer: tx, directory: directory}
	directories = slices.DeleteFunc(slices.Clone(directories), func(other *pb.Directory) bool {
		return other.GetVersion() <= directory.Version
	})
	slices.SortFunc(directories, func(a, b *pb.Directory) int { return cmp.Compare(b.Version, a.Version) })
	for _, later := range directories {
		addNameChanges(directory, later.NameChanges...)
		addSealedWithdrawals(directory, later.SealedWithdrawals...)
		lostVersion := max(later.FederationVersion, later.LostFederationVersion)
		if lostVersion > directory.FederationVersion {
			directory.LostFederationVersion = max(directory.LostFederationVersion, lostVersion)
		}
	}
	for _, site := range directory.Sites {
		for _, later := range laterStates {
			if err := cmp.Or(c.copyUsers(site, later), c.copyPublishers(site, later), c.copyNodes(site, later)); err != nil {
				return nil, err
			}
		}
		isNewest := true
		for _, laterDirectory := range directories {
			later := FindSite(laterDirectory, site.Name)
			if later.GetId() != site.Id {
				continue
			}
			if isNewest {
				c.copyIdentity(site, later)
				c.copyLimits(site, later)
				c.copyPlans(site, later, raftgroup.IsSameHistory(laterDirectory.Version, directory.Version))
				isNewest = false
			}
			c.copyExpulsion(site, later)
			if err := cmp.Or(c.copyRevocations(site, later), c.disableUsers(site, later)); err != nil {
				return nil, err
			}
		}
	}
	return c.changes, cmp.Or(c.saveLaterSites(directories), kv.SetMessage(tx, []byte(directoryKey), directory))
}

func (c *carryOver) addChange(format string, arguments ...any) {
	c.changes = append(c.changes, fmt.Sprintf(format, arguments...))
}

// copyIdentity takes the fields for which only the newest directory is right.
func (c *carryOver) copyIdentity(site, later *pb.Site) {
	if !bytes.Equal(site.CaCertificate, later.CaCertificate) {
		c.addChange("site %s has a new authority", site.Name)
		site.CaCertificate = later.CaCertificate
		site.Revocations = slices.DeleteFunc(site.Revocations, isNodeRevocation)
	}
	site.CoreAddress, site.GatewayAddresses = later.CoreAddress, later.GatewayAddresses
}

func isNodeRevocation(revocation *pb.CredentialRevocation) bool {
	return principal.Role(revocation.Role).IsSiteNode()
}

func (c *carryOver) retireSite(site *pb.Site) {
	site.Retired, site.State, site.AwayStartNs, site.AwayEndNs = true, pb.SiteState_SITE_STATE_LOST, 0, 0
	c.directory.Voters = slices.DeleteFunc(c.directory.Voters, func(name string) bool { return name == site.Name })
}

func (c *carryOver) copyExpulsion(site, later *pb.Site) {
	if later.ExpulsionIndex != 0 && site.ExpulsionIndex == 0 {
		c.addChange("site %s is expelled", site.Name)
		site.ExpulsionIndex, site.ExpulsionApprovals = later.ExpulsionIndex, later.ExpulsionApprovals
		site.Leaving, site.IsLeavePending, site.AwayStartNs, site.AwayEndNs = true, false, 0, 0
		if isMember(site) && site.State != pb.SiteState_SITE_STATE_UNREACHABLE {
			site.State = pb.SiteState_SITE_STATE_DRAINING
		}
	}
	if later.Expelled {
		site.Expelled, site.Leaving, site.IsLeavePending = true, true, false
		c.retireSite(site)
	}
}

func (c *carryOver) copyRevocations(site, later *pb.Site) error {
	site.AdminRevocationIndex = max(site.AdminRevocationIndex, later.AdminRevocationIndex)
	for _, revocation := range later.Revocations {
		// A new authority frees the names of nodes.
		if isNodeRevocation(revocation) && !bytes.Equal(site.CaCertificate, later.CaCertificate) {
			continue
		}
		hasSameName := func(other *pb.CredentialRevocation) bool {
			return other.Role == revocation.Role && other.Name == revocation.Name
		}
		index := slices.IndexFunc(site.Revocations, hasSameName)
		if index >= 0 && site.Revocations[index].MinGeneration >= revocation.MinGeneration {
			continue
		}
		site.Revocations = append(slices.DeleteFunc(site.Revocations, hasSameName), revocation)
		c.addChange("credentials of %s %s@%s are revoked", revocation.Role, revocation.Name, site.Name)
		if principal.Role(revocation.Role) == principal.RoleUser {
			if err := c.advanceUser(site, revocation); err != nil {
				return err
			}
		}
	}
	return nil
}

// advanceUser makes a user's next credentials valid after a revocation that the user's record predates. That
// revocation may have unbound the account at the identity provider, so an administrator must allow it again.
func (c *carryOver) advanceUser(site *pb.Site, revocation *pb.CredentialRevocation) error {
	key, user := getMemberKey(userPrefix, site.Name, revocation.Name), &pb.User{}
	if found, err := kv.GetMessage(c, key, user); !found || user.Version >= revocation.MinGeneration {
		return err
	}
	user.Version, user.AccountDigest, user.MayBindAccount = revocation.MinGeneration, nil, false
	user.SealedSession = nil
	return kv.SetMessage(c, key, user)
}

// disableUsers also creates a disabled user whom the backup lacks.
func (c *carryOver) disableUsers(site, later *pb.Site) error {
	for _, name := range later.DisabledUsers {
		if slices.Contains(site.DisabledUsers, name) {
			continue
		}
		key, user := getMemberKey(userPrefix, site.Name, name), &pb.User{}
		if _, err := kv.GetMessage(c, key, user); err != nil {
			return err
		}
		site.DisabledUsers = append(site.DisabledUsers, name)
		user.Address, user.Disabled, user.MayBindAccount = name+"@"+site.Name, true, false
		c.addChange("user %s is disabled", user.Address)
		if err := kv.SetMessage(c, key, user); err != nil {
			return err
		}
	}
	return nil
}

// recordDisabledUser keeps Site.disabled_users equal to the state of a user of the actor's site.
func (t *transaction) recordDisabledUser(name string, isDisabled bool) error {
	site := FindSite(t.directory, t.actorSite)
	if t.entry.Version < version.V3 || slices.Contains(site.DisabledUsers, name) == isDisabled {
		return nil
	}
	site.DisabledUsers = slices.DeleteFunc(site.DisabledUsers, func(other string) bool { return other == name })
	if isDisabled {
		site.DisabledUsers = append(site.DisabledUsers, name)
	}
	_, err := t.saveDirectory()
	return err
}

// copyUsers also adds later users. Their profiles stay valid, so their names must not go to other people.
func (c *carryOver) copyUsers(site *pb.Site, later kv.Reader) error {
	return kv.ScanPrefix(later, getMemberKey(userPrefix, site.Name, ""), func(key, value []byte) error {
		user, laterUser := &pb.User{}, &pb.User{}
		_, err := kv.GetMessage(c, key, user)
		if err := cmp.Or(err, proto.Unmarshal(value, laterUser)); err != nil || laterUser.Version < user.Version {
			return err
		}
		// The end of this permission and a new session keep the version.
		if laterUser.Version == user.Version {
			laterUser.MayBindAccount = laterUser.MayBindAccount && user.MayBindAccount
			if laterUser.SessionTimeNs < user.SessionTimeNs {
				laterUser.SealedSession, laterUser.SessionTimeNs = user.SealedSession, user.SessionTimeNs
			}
		}
		if laterUser.Disabled && !user.Disabled {
			c.addChange("user %s is disabled", laterUser.Address)
		}
		laterUser.Disabled = laterUser.Disabled || user.Disabled
		return kv.SetMessage(c, key, laterUser)
	})
}

func (c *carryOver) copyPublishers(site *pb.Site, later kv.Reader) error {
	return kv.ScanPrefix(later, getMemberKey(publisherPrefix, site.Name, ""), func(key, value []byte) error {
		if _, found, err := c.Get(key); found || err != nil {
			return err
		}
		return c.Set(key, value)
	})
}

// copyNodes keeps the later holder of each instance epoch, and a selection that is pending.
func (c *carryOver) copyNodes(site *pb.Site, later kv.Reader) error {
	return kv.ScanPrefix(later, getMemberKey(nodePrefix, site.Name, ""), func(key, value []byte) error {
		record, laterRecord := &pb.NodeRecord{}, &pb.NodeRecord{}
		_, err := kv.GetMessage(c, key, record)
		if err := cmp.Or(err, proto.Unmarshal(value, laterRecord)); err != nil || laterRecord.Epoch < record.Epoch {
			return err
		}
		return c.Set(key, value)
	})
}
