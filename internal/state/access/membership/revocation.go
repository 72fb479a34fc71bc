package membership

import (
	"cmp"
	"math"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
)

// VerifyNotRevoked returns errcode.Denied if the state has revoked the credentials of subject.
// Unlike the check of each call against the cached registry, it is as current as reader.
func VerifyNotRevoked(reader kv.Reader, subject principal.Principal) error {
	registry, err := getSharedRegistry(reader)
	if err != nil {
		return err
	}
	return principal.VerifyNotRevoked(FindSite(registry, subject.Site), subject)
}

// VerifyAccess returns errcode.Denied if the credentials of subject are revoked, or if the user
// with address, for whom it acts, is disabled.
func VerifyAccess(reader kv.Reader, subject principal.Principal, address string) error {
	user, err := GetUser(reader, address)
	if err != nil {
		return err
	}
	registry, err := getSharedRegistry(reader)
	if err != nil {
		return err
	}
	return cmp.Or(VerifyEnabled(user), principal.VerifyCredentials(registry, FindSite(registry, subject.Site), subject))
}

// revokeCredentials also deletes the unused tokens, from which new credentials could be obtained.
func (t *transaction) revokeCredentials(name string) (_ *pb.SiteRegistry, err error) {
	role := principal.RoleUser
	if name == AdminName {
		role = principal.RoleAdmin
		t.addRevocation(role, name)
		tokenPrefix := getMemberKey(userTokenPrefix, t.actorSite, "")
		err = t.DeleteRange(tokenPrefix, kv.GetPrefixEnd(tokenPrefix))
		if err == nil && t.entry.Version >= version.V3 {
			err = t.voidApprovals(FindSite(t.registry, t.actorSite))
		}
	} else {
		err = t.revokeUser(name)
	}
	if err == nil {
		err = saveLastChange(t, t.entry, t.actorSite, string(role), name)
	}
	if err != nil {
		return nil, err
	}
	return t.saveRegistry()
}

// revokeUser covers all of the user's agents, because whoever held a profile could enrol them.
func (t *transaction) revokeUser(name string) error {
	if err := principal.ValidateName("user", name); err != nil {
		return err
	}
	user, err := GetUser(t, name+"@"+t.actorSite)
	if err != nil {
		return err
	}
	t.addRevocation(principal.RoleUser, name)
	publishers, err := ListPublishers(t, t.actorSite)
	if err != nil {
		return err
	}
	for _, publisher := range publishers {
		if publisher.Owner == user.Address {
			t.addRevocation(principal.RoleAgent, publisher.Name)
		}
	}
	if t.entry.Version >= version.V3 {
		user.MayBindAccount = false
		if user.Disabled {
			user.AccountDigest = nil // `user enable` may give the name to another person.
		}
	}
	// The user's new version is the generation of the next credentials.
	if _, err := t.saveUser(name, user); err != nil {
		return err
	}
	return t.Delete(getMemberKey(userTokenPrefix, t.actorSite, name))
}

// revokeNode refuses every generation, so a replacement of the node needs another name.
func (t *transaction) revokeNode(role principal.Role, name string) (*pb.SiteRegistry, error) {
	if role != principal.RoleGateway && role != principal.RoleStore {
		return nil, errcode.New(errcode.Invalid, "role %.80q is not gateway or store", role)
	}
	if err := principal.ValidateName(string(role), name); err != nil {
		return nil, err
	}
	t.addRevocation(role, name).MinGeneration = math.MaxUint64
	if err := saveLastChange(t, t.entry, t.actorSite, string(role), name); err != nil {
		return nil, err
	}
	return t.saveRegistry()
}

func (t *transaction) addRevocation(role principal.Role, name string) *pb.CredentialRevocation {
	site := FindSite(t.registry, t.actorSite)
	site.Revocations = slices.DeleteFunc(site.Revocations, func(previous *pb.CredentialRevocation) bool {
		return previous.Role == string(role) && previous.Name == name
	})
	revocation := &pb.CredentialRevocation{Role: string(role), Name: name, MinGeneration: t.entry.Index}
	site.Revocations = append(site.Revocations, revocation)
	return revocation
}
