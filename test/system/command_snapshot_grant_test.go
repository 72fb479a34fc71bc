package system

import (
	"fmt"
	"slices"
)

// kindSnapshotGrant has, with the name and path of a collection's kindGrant, whether that has --with-snapshots.
const kindSnapshotGrant = "snapshot grant"

func init() {
	registerAction("grant --with-snapshots", 3, func(w *world) *operation {
		collection, grantee := w.chooseCollection(), chooseOne(w, users[2], users[2], users[3], w.prepareGroup())
		withSnapshots := w.state[newPathFact(kindSnapshotGrant, collection, grantee)] == "" || w.drawChance(30)
		return w.newSnapshotGrant(w.chooseActor(collection), collection, grantee, withSnapshots)
	})
}

func (w *world) newSnapshotGrant(user, collection, grantee string, withSnapshots bool) *operation {
	o := w.newGrant(user, collection, grantee, "reader")
	applyGrant := o.apply
	o.arguments = append(o.arguments, fmt.Sprint("--with-snapshots=", withSnapshots))
	o.apply = func(s state) verdict {
		result := applyGrant(s)
		s.setValue(newPathFact(kindSnapshotGrant, collection, grantee), formatFlag(withSnapshots))
		// The removal takes effect, and fails while a group gives the snapshots.
		return max(result, mayFailIf(!withSnapshots && s.requireSnapshotAccess(grantee, collection) != mustFail))
	}
	if !withSnapshots || w.drawChance(50) {
		o.buildOpposite = func() *operation { return w.newSnapshotGrant(user, collection, grantee, !withSnapshots) }
	}
	return o
}

// endSnapshotGrants follows each operation. --with-snapshots ends with its grant, and is unspecified for a manager.
func (s state) endSnapshotGrants() {
	for _, key := range s.listFacts(kindSnapshotGrant) {
		if role := s[newPathFact(kindGrant, key.name, key.path)]; role == "" {
			delete(s, key)
		} else if role != "reader" {
			s[key] = unknown
		}
	}
}

// requireSnapshotAccess returns mustSucceed if user may read the snapshots of collection.
func (s state) requireSnapshotAccess(user, collection string) verdict {
	isGranted := s.requireValue(newPathFact(kindSnapshotGrant, collection, user), isSet)
	for _, group := range groups {
		isGranted = min(isGranted, max(s.requireMember(user, group), s.requireValue(newPathFact(kindSnapshotGrant, collection, group), isSet)))
	}
	return min(s.requireRole(user, collection, "manager"), max(s.requireRole(user, collection, "reader"), isGranted))
}

// chooseSnapshotReader returns the owner of collection, or another user who may read its snapshots.
func (w *world) chooseSnapshotReader(collection string) string {
	return chooseOne(w, slices.DeleteFunc(slices.Clone(users), func(user string) bool {
		return user != w.getOwner(collection) && w.state.requireSnapshotAccess(user, collection) != mustSucceed
	})...)
}
