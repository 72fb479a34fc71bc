package commandorder

import (
	"cmp"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// getNameKeys orders the creations and deletions of one project or group.
func getNameKeys(_ Call, request namedRequest) Keys {
	return makeExclusiveKeys("name", request.GetName())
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
	return addNameChecks(makeExclusiveKeys("description", request.Project), request.Project)
}

// getGuestKeys also checks the creator, because a guest that is created late would survive a `user disable`.
func getGuestKeys(call Call, request *pb.CreateGuestRequest) Keys {
	keys := makeExclusiveKeys("guest", request.SecretHash)
	keys.Checked = slices.Concat(keys.Checked, hashObject("user", call.CallerSite, call.CallerName))
	return keys
}

func getGuestPolicyKeys(call Call, request *pb.SetGuestPolicyRequest) Keys {
	return makeExclusiveKeys("guest policy", cmp.Or(request.Name, "@"+call.CallerSite))
}
