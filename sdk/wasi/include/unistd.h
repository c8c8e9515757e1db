#pragma once
#include_next <unistd.h>
#include "assay_getopt.h"
