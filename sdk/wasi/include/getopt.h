#pragma once
#include_next <getopt.h>
#include "assay_getopt.h"
