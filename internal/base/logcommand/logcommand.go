// Package logcommand encodes and decodes the commands of state machines, so that every release gives
// a command the same meaning. A field belongs to the federation version of its since_version option.
package logcommand

import (
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// Encode returns errcode.Unavailable if command has a field that activeVersion lacks.
func Encode(command proto.Message, activeVersion uint32) ([]byte, error) {
	if err := checkFields(command, activeVersion); err != nil {
		return nil, errcode.New(errcode.Unavailable, "the request needs a later federation version than %d: %w",
			activeVersion, err)
	}
	encoded, err := proto.Marshal(command)
	if err != nil {
		return nil, errcode.New(errcode.Invalid, "encode the request: %w", err)
	}
	return encoded, nil
}

// Decode decodes entry.Command. From version.V2 on, a command that is not fully understood gives
// an error without a code, which stops the replica. Before that, later fields become unknown ones,
// as they are to the release of version.V1.
func Decode(entry kv.LogEntry, command proto.Message) error {
	err := proto.Unmarshal(entry.Command, command)
	switch {
	case entry.Version < version.V2 && err != nil:
		return errcode.New(errcode.Invalid, "decode the command at index %d: %w", entry.Index, err)
	case entry.Version < version.V2:
		return visitLaterFields(command.ProtoReflect(), version.V1, hideField)
	case err == nil:
		err = checkFields(command, entry.Version)
	}
	if err != nil {
		return fmt.Errorf("this release does not understand the command at index %d; upgrade it: %w", entry.Index, err)
	}
	return nil
}

func checkFields(command proto.Message, activeVersion uint32) error {
	return visitLaterFields(command.ProtoReflect(), activeVersion, describeField)
}

func describeField(message protoreflect.Message, field protoreflect.FieldDescriptor) error {
	if field == nil {
		return fmt.Errorf("%s has an unknown field", message.Descriptor().Name())
	}
	return fmt.Errorf("%s has a later or unknown value of %s", message.Descriptor().Name(), field.Name())
}

func hideField(message protoreflect.Message, field protoreflect.FieldDescriptor) error {
	if field == nil || getSinceVersion(field) <= version.V1 {
		return nil
	}
	holder := message.New()
	holder.Set(field, message.Get(field))
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(holder.Interface())
	message.Clear(field)
	message.SetUnknown(append(encoded, message.GetUnknown()...))
	return err
}

func getSinceVersion(field protoreflect.FieldDescriptor) uint32 {
	return proto.GetExtension(field.Options(), pb.E_SinceVersion).(uint32)
}

// checkedField is a field that has a version, or can contain one.
type checkedField struct {
	protoreflect.FieldDescriptor
	sinceVersion uint32
}

// checkedFields maps a protoreflect.MessageDescriptor to its []checkedField.
var checkedFields sync.Map

func getCheckedFields(descriptor protoreflect.MessageDescriptor) []checkedField {
	if cached, found := checkedFields.Load(descriptor); found {
		return cached.([]checkedField)
	}
	var checked []checkedField
	for i := range descriptor.Fields().Len() {
		field := descriptor.Fields().Get(i)
		if sinceVersion := getSinceVersion(field); sinceVersion != 0 || field.Message() != nil || field.Enum() != nil {
			checked = append(checked, checkedField{field, sinceVersion})
		}
	}
	checkedFields.Store(descriptor, checked)
	return checked
}

// fieldVisitor receives a nil field for the unknown fields of message.
type fieldVisitor func(message protoreflect.Message, field protoreflect.FieldDescriptor) error

// visitLaterFields calls visit for each unknown field, unknown enum value, and field after activeVersion.
func visitLaterFields(message protoreflect.Message, activeVersion uint32, visit fieldVisitor) (err error) {
	if len(message.GetUnknown()) > 0 {
		err = visit(message, nil)
	}
	visitValue := func(field, element protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if element.Message() != nil {
			err = visitLaterFields(value.Message(), activeVersion, visit)
		} else if element.Enum() != nil && element.Enum().Values().ByNumber(value.Enum()) == nil {
			err = visit(message, field)
		}
		return err == nil
	}
	for _, checked := range getCheckedFields(message.Descriptor()) {
		switch field := checked.FieldDescriptor; {
		case err != nil:
			return err
		case !message.Has(field):
		case checked.sinceVersion > activeVersion:
			err = visit(message, field)
		case field.IsMap():
			message.Get(field).Map().Range(func(_ protoreflect.MapKey, value protoreflect.Value) bool {
				return visitValue(field, field.MapValue(), value)
			})
		case field.IsList():
			list := message.Get(field).List()
			for i := 0; i < list.Len() && err == nil; i++ {
				visitValue(field, field, list.Get(i))
			}
		default:
			visitValue(field, field, message.Get(field))
		}
	}
	return err
}
