package sharing

import (
	"testing"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

func (f *fixture) requireTagCode(expected errcode.Code, name, manifestHash string) {
	f.t.Helper()
	held := &pb.HeldVersion{Tag: &pb.Tag{Name: name, ItemVersion: f.project.ItemVersion, ManifestHash: []byte(manifestHash)}}
	f.requireCode(expected, owner, "study", &pb.SharingCommand{Command: &pb.SharingCommand_AcceptHold{AcceptHold: held}})
}

func (f *fixture) deleteTag(name string) {
	f.requireCode(errcode.OK, owner, "study", &pb.SharingCommand{Command: &pb.SharingCommand_DeleteTag{DeleteTag: name}})
}

func TestDeletedTagReturnsOnlyWithItsManifestHash(t *testing.T) {
	f := newFixture(t)
	f.entry.Version = version.V4
	f.requireTagCode(errcode.OK, "v1", "first")
	f.deleteTag("v1")
	f.requireCode(errcode.OK, owner, "study", newStage(2, f.collection.Id))
	f.requireTagCode(errcode.Conflict, "v1", "second")
	f.requireTagCode(errcode.OK, "v2", "second")
	f.requireCode(errcode.OK, owner, "study", newStage(3, f.collection.Id))
	f.requireTagCode(errcode.OK, "v1", "first")
}

func TestTagThatVersion3DeletedReturnsOnlyWithUnchangedItems(t *testing.T) {
	f := newFixture(t)
	f.entry.Version = version.V3
	for _, name := range []string{"v1", "v2"} {
		f.requireTagCode(errcode.OK, name, "first")
		f.deleteTag(name)
	}
	f.entry.Version = version.V4
	f.requireTagCode(errcode.OK, "v1", "first")
	f.requireCode(errcode.OK, owner, "study", newStage(2, f.collection.Id))
	f.requireTagCode(errcode.Conflict, "v2", "second")
}

func TestTagWithoutLinkHashReturnsOnlyWithUnchangedItems(t *testing.T) {
	f := newFixture(t)
	f.entry.Version = version.V4
	for _, name := range []string{"v1", "v2"} {
		f.requireTagCode(errcode.OK, name, "first")
		f.deleteTag(name)
	}
	f.entry.Version = version.V5
	requireCode := func(expected errcode.Code, name string) {
		tag := &pb.Tag{Name: name, ItemVersion: f.project.ItemVersion, ManifestHash: []byte("first"), LinkHash: []byte("links")}
		f.requireCode(expected, owner, "study", &pb.SharingCommand{Command: &pb.SharingCommand_AcceptHold{AcceptHold: &pb.HeldVersion{Tag: tag}}})
	}
	requireCode(errcode.OK, "v1")
	f.requireCode(errcode.OK, owner, "study", newStage(2, f.collection.Id))
	requireCode(errcode.Conflict, "v2")
}
