package principal

import (
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

var revocationHints = map[Role]string{
	RoleUser:    "ask the site's administrator for a token, and run 'fedstore login --replace'",
	RoleAgent:   "run 'fedstore agent enroll' again with the same options, and restart the agent",
	RoleAdmin:   "create a profile with 'fedstore site create-admin'",
	RoleGateway: "add a gateway of another name with 'fedstore site add-node', or if none is left, run 'fedstore site replace-authority'",
	RoleStore:   "add a store of another name with 'fedstore site add-node'",
}

// VerifyNotRevoked returns errcode.Denied if site, the principal's own, has revoked the
// principal's credentials or was expelled.
func VerifyNotRevoked(site *pb.Site, principal Principal) error {
	if site.GetExpelled() {
		return errcode.New(errcode.Denied, "%s is refused, because its site was expelled", principal)
	}
	for _, revocation := range site.GetRevocations() {
		if principal.Generation < revocation.MinGeneration && principal.Name == revocation.Name && principal.Role == Role(revocation.Role) {
			return errcode.New(errcode.Denied, "the credentials of %s were revoked; %s", principal, revocationHints[principal.Role])
		}
	}
	return nil
}

// ClearUndoneGeneration gives principal generation 0, which every revocation covers, if its credentials were issued
// in a history that registry does not continue: after a restore that was undone. VerifyHistory makes this
// unnecessary for the restores from federation version 4 on.
func ClearUndoneGeneration(principal Principal, registry *pb.SiteRegistry) Principal {
	if principal.Generation != AuthorityGeneration && raftgroup.IsUndoneIndex(principal.Generation, registry) {
		principal.Generation = 0
	}
	return principal
}
