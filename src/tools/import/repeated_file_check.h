// Keeps one command from adding a file to a sum twice. Errors are thrown as ErrorException.
#pragma once

#include "tools/import/import_files.h"

namespace epochgraph {

// Fails if a summed file is another one of `files`, or starts with all its lines, as ImportRecords
// compares the files of two commands. Only files with an equal first row are read again.
void refuse_repeated_summed_files(const ImportFiles& files);

}  // namespace epochgraph
