package client

import "github.com/fedstore/fedstore/internal/base/pb"

// IncludeLinkTexts makes the listing's entries answer Entry.GetLinkText.
func (o *ListOptions) IncludeLinkTexts() { o.includesLinkTargets = true }

// GetLinkText returns where a symbolic link leads, or "" if the index lacks that, as it does for an absolute path
// outside the collection. An absolute path within the collection starts with ":".
func (e Entry) GetLinkText() string {
	if e.linkTarget.GetKind() == pb.LinkTargetKind_LINK_TARGET_KIND_ROOTED {
		return ":" + string(e.linkTarget.Text)
	}
	return string(e.linkTarget.GetText())
}
