package commandorder

import "github.com/fedstore/fedstore/internal/base/pb"

func getPruneUndoKeys(call Call, request *pb.UndoPrunesRequest) Keys {
	return Keys{
		Marked:  hashObject("undo prunes", call.CollectionID),
		Checked: append(hashObject("prune", call.CollectionID), listAuthorityKeys(call, request.Collection)...),
	}
}

// getArchiveKeys orders a hold like the protect that precedes it.
func getArchiveKeys(call Call, request *pb.ArchiveRequest) Keys {
	keys := getProtectKeys(subtrees{call.CollectionID, [][]byte{request.Path}})
	keys.Checked = listAuthorityKeys(call, request.Collection)
	return keys
}

// getQuotaKeys includes the caller's site, since each site has its own approval of another's quota.
func getQuotaKeys(call Call, request *pb.SetQuotaRequest) Keys {
	return makeExclusiveKeys("quota", call.CallerSite, request.Name)
}
