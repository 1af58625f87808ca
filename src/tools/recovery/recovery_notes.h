// What `backup recover`, `backup verify` and `restore` print about a recovered backup.
#pragma once

#include <string>

#include "tools/backup/backup_files.h"

namespace epochgraph {

// One line for each thing that the recovery's files did not prove. Empty for an ordinary backup.
std::string format_recovery_notes(const BackupManifest& manifest);

}  // namespace epochgraph
