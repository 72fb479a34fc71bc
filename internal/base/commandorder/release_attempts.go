package commandorder

import "github.com/fedstore/fedstore/internal/base/pb"

// commandBucketCount bounds the marks of one path. Of two concurrent releases in one bucket, one starts again.
const commandBucketCount = 4096

// getCopyAttemptKeys is getCopyUpdateKeys with keys that order the attempts of a release. Its batches have no request
// ID, and a late one would release a copy whose hold or retention has ended since the retry was refused.
func getCopyAttemptKeys(call Call, request *pb.UpdateCopiesRequest) Keys {
	keys := getCopyUpdateKeys(call, request)
	if request.Action != pb.CopyAction_COPY_ACTION_RELEASE {
		return keys
	}
	begun := hashObject("begun release", call.CollectionID, request.Path)
	commandBucket := hashObject("command", call.CommandID)[0] % commandBucketCount
	completed := hashObject("completed release", call.CollectionID, request.Path, commandBucket)
	keys.MarkedByAttempt, keys.Fences = append(keys.MarkedByAttempt, begun...), append(keys.Fences, begun...)
	keys.MarkedInDurability, keys.Checked = completed, append(keys.Checked, completed...)
	return keys
}
