package commandorder

import (
	"cmp"
	"slices"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// getNameKeys orders the creations and deletions of one project or group.
func getNameKeys(_ Call, request namedRequest) Keys {
	return makeExclusiveKeys("name", request.GetName())
}

// getDeletionKeys also checks every command whose result ends with the project or group. Other users can add items and
// grant to a group, so those checks end like that of an absence.
func getDeletionKeys(call Call, request namedRequest) Keys {
	name, keys := request.GetName(), getNameKeys(call, request)
	keys.Checked = slices.Concat(keys.Checked, hashObject("tag", name), hashObject("owner", name))
	keys.CheckedAbsences = append(subtrees{name, [][]byte{nil}}.listCheckedKeys("add"), hashObject("dependent", name)...)
	return keys
}

// addDependentMarks keeps a late deletion of one of objectNames from ending what the call with keys creates.
func addDependentMarks(keys Keys, objectNames ...string) Keys {
	for _, name := range objectNames {
		keys.MarkedByAttempt = slices.Concat(keys.MarkedByAttempt, hashObject("dependent", name))
	}
	return keys
}

func getGrantAdditionKeys(call Call, request *pb.ProjectRequest) Keys {
	keys, grantee := addDependentMarks(getGrantKeys(call, request), request.Project), request.Grant.GetUser()
	keys.MarkedByAttempt = append(keys.MarkedByAttempt, hashObject("grantees", request.Project)...)
	if request.RemovesSnapshots || !request.KeepsRole && request.Grant.GetRole() != pb.GrantRole_GRANT_ROLE_MANAGER {
		keys = addRestrictionMarks(keys, request.Project, grantee)
	}
	if names.IsGroup(grantee) {
		keys = addDependentMarks(keys, grantee)
	}
	return addGroupAccessChecks(keys, request.Project, grantee)
}

func getGrantRevocationKeys(call Call, request *pb.ProjectRequest) Keys {
	return addRestrictionMarks(getGrantKeys(call, request), request.Project, request.Grant.GetUser())
}

// addRestrictionMarks is for a call whose success states that no group gives grantee more access to name than the call leaves.
func addRestrictionMarks(keys Keys, name, grantee string) Keys {
	if !names.IsGroup(name) && !names.IsGroup(grantee) && !names.IsGuest(grantee) {
		keys.MarkedByAttempt = slices.Concat(keys.MarkedByAttempt, hashObject("restricted name", name), hashObject("restricted user", grantee))
	}
	return keys
}

// addGroupAccessChecks keeps a late call that gives grantee a role on name from undoing a restriction through a group.
// The other half of that path may be late too, so neither check depends on the current members or grants.
func addGroupAccessChecks(keys Keys, name, grantee string) Keys {
	if names.IsGroup(grantee) {
		keys.Checked = slices.Concat(keys.Checked, hashObject("restricted name", name))
	}
	if names.IsGroup(name) {
		// Any user can revoke grantee from a project of their own.
		keys.CheckedAbsences = slices.Concat(keys.CheckedAbsences, hashObject("restricted user", grantee))
	}
	return keys
}

// getUntaggedName leaves the validation to the handler.
func getUntaggedName(taggedName string) string {
	name, _, _ := names.ParseTaggedName(taggedName)
	return name
}

func getProjectCreationKeys(_ Call, request *pb.ProjectRequest) Keys {
	return makeExclusiveKeys("name", request.Project)
}

// addNameChecks keeps a late call from applying to a later project or group with one of objectNames.
func addNameChecks(keys Keys, objectNames ...string) Keys {
	for _, name := range objectNames {
		keys.Checked = slices.Concat(keys.Checked, hashObject("name", name))
	}
	return keys
}

func getDescriptionKeys(_ Call, request *pb.DescribeProjectRequest) Keys {
	return addDependentMarks(addNameChecks(makeExclusiveKeys("description", request.Project), request.Project), request.Project)
}

// getGuestKeys also checks the creator, because a guest that is created late would survive a `user disable`.
func getGuestKeys(call Call, request *pb.CreateGuestRequest) Keys {
	keys := makeExclusiveKeys("guest", request.SecretHash)
	keys.Checked = slices.Concat(keys.Checked, hashObject("user", call.CallerSite, call.CallerName))
	return addDependentMarks(keys, request.Project, getUntaggedName(request.Project))
}

func getGuestPolicyKeys(call Call, request *pb.SetGuestPolicyRequest) Keys {
	return makeExclusiveKeys("guest policy", cmp.Or(request.Name, "@"+call.CallerSite))
}
