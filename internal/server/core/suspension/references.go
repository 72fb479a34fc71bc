package suspension

import (
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// references are what a request names. They are found by the names of its fields, so a new method needs no rule.
type references struct {
	// names are from the fields "name" and "project", and at any depth from "collection". One may have a tag.
	names []string
	// collectionIDs are from the fields "collection_id" and "collection_ids", at any depth.
	collectionIDs []uint64
	// stripeIDs and path are from the fields "stripe_ids" and "path".
	stripeIDs []uint64
	path      []byte
}

func findReferences(request proto.Message) (found references) {
	found.addMessage(request.ProtoReflect(), true)
	slices.Sort(found.names)
	slices.Sort(found.collectionIDs)
	found.names, found.collectionIDs = slices.Compact(found.names), slices.Compact(found.collectionIDs)
	return found
}

func (r *references) addMessage(message protoreflect.Message, isRequest bool) {
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.IsMap():
		case field.IsList():
			for i := range value.List().Len() {
				r.addValue(field, value.List().Get(i), isRequest)
			}
		default:
			r.addValue(field, value, isRequest)
		}
		return true
	})
}

func (r *references) addValue(field protoreflect.FieldDescriptor, value protoreflect.Value, isRequest bool) {
	switch name, kind := field.Name(), field.Kind(); {
	case kind == protoreflect.MessageKind:
		r.addMessage(value.Message(), false)
	case kind == protoreflect.StringKind && (name == "collection" || isRequest && (name == "name" || name == "project")):
		r.names = append(r.names, value.String())
	case kind == protoreflect.Uint64Kind && (name == "collection_id" || name == "collection_ids"):
		r.collectionIDs = append(r.collectionIDs, value.Uint())
	case kind == protoreflect.Uint64Kind && isRequest && name == "stripe_ids":
		r.stripeIDs = append(r.stripeIDs, value.Uint())
	case kind == protoreflect.BytesKind && isRequest && name == "path":
		r.path = value.Bytes()
	}
}

// findSubject returns the principal for whom a node sends request, or nil.
func findSubject(request proto.Message) *pb.Subject {
	switch request := request.(type) {
	case interface{ GetSubject() *pb.Subject }:
		return request.GetSubject()
	case interface{ GetOwner() *pb.Subject }:
		return request.GetOwner()
	}
	return nil
}
