package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

func TestEmptyOperandIsRefused(t *testing.T) {
	_, err := ReadOperands([]string{"public", ""}, "")
	require.Equal(t, errcode.Invalid, errcode.Get(err))
}
