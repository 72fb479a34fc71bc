package content

import (
	"errors"
	"io"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// ReadFrame implements BlockReader.ReadFrame over the bytes of file in source. prover may be nil
// for a file of one block. Errors of source and prover are returned unchanged.
func ReadFrame(file *pb.FileVersion, source io.ReaderAt, prover *Prover, blockIndex uint64, frame []byte) error {
	size := file.GetSize()
	if blockIndex >= GetBlockCount(size) || len(frame) != GetFrameSize(size, blockIndex) {
		return errcode.New(errcode.Invalid, "%q of %d bytes has no frame of %d bytes at block %d", file.GetPath(), size, len(frame), blockIndex)
	}
	proof, data := frame[:GetProofSize(size)], frame[GetProofSize(size):]
	if len(proof) > 0 {
		if err := prover.WriteProof(blockIndex, proof); err != nil {
			return err
		}
	}
	if err := ReadSample(file, source, blockIndex*BlockSize, data); err != nil {
		return err
	}
	return VerifyBlock(file, blockIndex, proof, data)
}

// ReadSample implements BlockReader.ReadSample over the bytes of file in source.
func ReadSample(file *pb.FileVersion, source io.ReaderAt, offset uint64, sample []byte) error {
	readCount, err := source.ReadAt(sample, int64(offset))
	if readCount == len(sample) {
		return nil
	}
	if errors.Is(err, io.EOF) {
		return errcode.New(errcode.Corrupt, "content changed: %q is shorter than the indexed %d bytes",
			file.GetPath(), file.GetSize())
	}
	return err
}
