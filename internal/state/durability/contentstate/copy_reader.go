package contentstate

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// GetCopy returns the durable copy of a file version, or nil if there is none.
func GetCopy(reader kv.Reader, collectionID uint64, path, hash []byte) (*pb.DurableCopy, error) {
	if len(hash) != keyspace.HashSize {
		return nil, nil
	}
	key := keyspace.EncodeCopyKey(collectionID, path, hash)
	value, found, err := reader.Get(key)
	if !found {
		return nil, err
	}
	return DecodeCopy(key, value)
}

func splitCopyKey(key []byte) (path, hash []byte) {
	hashOffset := len(key) - keyspace.HashSize
	return key[9 : hashOffset-1 : hashOffset-1], key[hashOffset:]
}

// DecodeCopy returns a copy that refers to key.
func DecodeCopy(key, value []byte) (*pb.DurableCopy, error) {
	durableCopy := &pb.DurableCopy{}
	if err := proto.Unmarshal(value, durableCopy); err != nil {
		return nil, fmt.Errorf("decode durable copy with key %q: %w", key, err)
	}
	if durableCopy.File == nil {
		durableCopy.File = &pb.FileVersion{}
	}
	durableCopy.File.CollectionId = keyspace.DecodeNumber(key, 0)
	durableCopy.File.Path, durableCopy.File.Hash = splitCopyKey(key)
	return durableCopy, nil
}

// CopyCursor visits the durable copies of one collection in the order of (path, hash).
type CopyCursor struct {
	iterator     kv.Iterator
	collectionID uint64
	// peekedCopy and peekedFile hold the result of PeekCopyStatus.
	peekedCopy pb.DurableCopy
	peekedFile pb.FileVersion
}

// NewCopyCursor returns an unpositioned cursor, which the caller must close.
func NewCopyCursor(reader kv.Reader, collectionID uint64) (*CopyCursor, error) {
	prefix := keyspace.EncodeKey(keyspace.PrefixCopy, collectionID)
	iterator, err := reader.NewIterator(prefix, kv.GetPrefixEnd(prefix))
	if err != nil {
		return nil, err
	}
	return &CopyCursor{iterator: iterator, collectionID: collectionID}, nil
}

// Seek moves to the first copy whose path is at least path, and reports whether there is one.
func (c *CopyCursor) Seek(path []byte) bool {
	// A zero byte at the end of path asks for the successor of the rest, whose own keys must not match.
	if end := bytes.IndexByte(path, 0); end >= 0 {
		path = append(path[:end:end], 1)
	}
	return c.iterator.SeekGE(append(keyspace.EncodeKey(keyspace.PrefixCopy, c.collectionID), path...))
}

// SeekVersion moves to the first copy that is not before the one with path and hash, and reports whether there is one.
func (c *CopyCursor) SeekVersion(path, hash []byte) bool {
	return c.iterator.SeekGE(keyspace.EncodeCopyKey(c.collectionID, path, hash))
}

// Next moves to the next copy, and reports whether there is one.
func (c *CopyCursor) Next() bool { return c.iterator.Next() }

// GetVersion returns the path and hash of the current copy. They are valid until the cursor moves.
func (c *CopyCursor) GetVersion() (path, hash []byte) { return splitCopyKey(c.iterator.Key()) }

// GetCopy decodes the current copy. The caller may keep it.
func (c *CopyCursor) GetCopy() (*pb.DurableCopy, error) {
	return DecodeCopy(bytes.Clone(c.iterator.Key()), c.iterator.Value())
}

// PeekCopyStatus decodes only the path, hash, size, IsArchived and IsUnstable of the current copy, and what IsSaved reads.
// It takes a fraction of the time of GetCopy. Its result is valid until the cursor moves.
func (c *CopyCursor) PeekCopyStatus() (*pb.DurableCopy, error) {
	durableCopy, file := &c.peekedCopy, &c.peekedFile
	*file, *durableCopy = pb.FileVersion{}, pb.DurableCopy{File: file}
	file.Path, file.Hash = c.GetVersion()
	isFileValid := true
	isValid := visitFields(c.iterator.Value(), func(number protowire.Number, value uint64, content []byte) {
		switch number { // The numbers are those of the messages' definitions.
		case 1:
			isFileValid = visitFields(content, func(number protowire.Number, value uint64, _ []byte) {
				if number == 4 {
					file.Size = value
				}
			})
		case 6:
			durableCopy.DeleteAfterNs = int64(value)
		case 50:
			durableCopy.IsAfterBase = value != 0
		case 51:
			durableCopy.IsPinned = value != 0
		case 52:
			durableCopy.StageId = value
		case 53:
			durableCopy.WasInSnapshot = value != 0
		case 58:
			durableCopy.UnverifiedIndex = value
		case 300:
			durableCopy.IsArchived = value != 0
		case 320:
			durableCopy.IsUnstable = value != 0
		}
	})
	if !isValid || !isFileValid {
		return nil, fmt.Errorf("decode durable copy with key %q: the value is malformed", c.iterator.Key())
	}
	return durableCopy, nil
}

// visitFields passes the value of each varint of message, and the content of each field with a length. It returns false
// if message is malformed.
func visitFields(message []byte, visit func(number protowire.Number, value uint64, content []byte)) bool {
	for len(message) > 0 {
		number, wireType, size := protowire.ConsumeTag(message)
		if size < 0 {
			return false
		}
		var value uint64
		var content []byte
		switch message = message[size:]; wireType {
		case protowire.VarintType:
			value, size = protowire.ConsumeVarint(message)
		case protowire.BytesType:
			content, size = protowire.ConsumeBytes(message)
		default:
			size = protowire.ConsumeFieldValue(number, wireType, message)
		}
		if size < 0 {
			return false
		}
		visit(number, value, content)
		message = message[size:]
	}
	return true
}

// GetError returns the error, if any, that ended the iteration.
func (c *CopyCursor) GetError() error { return c.iterator.GetError() }

// Close also returns that error.
func (c *CopyCursor) Close() error { return c.iterator.Close() }
